# A lookup beside h5py's `filename` was not refused

**Found by.** The tester of the handles' fixes.

**Symptom.** `os.path.exists` found no second file beside `h5py.File(handle).filename`, so a script took the working directory's file.

**Cause.** h5py takes the name from the handle's `repr`, and only `name` installed the check of K10.

**Fix.** Both install it.

**Cost.** Every process that gives h5py a handle has the slower `os.stat` of K10.

**Test.** `test_linked_files.py::test_lookup_beside_the_filename_of_h5py_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
