# Wrapping `open` changed unrelated code

**Found by.** The tester of the handles' fixes. A regression from the second fix of K10.

**Symptom.** After a read of a handle's name, `opener is open` was false, an earlier `Path.open` could not be pickled, and pyfakefs wrote to the real disk.

**Cause.** `builtins.open`, three functions of `os` and three methods of `Path` were replaced in mid-process.

**Fix.** An audit hook sees these calls instead. It also sees `io.open` and functions that were imported by name. Only `os.stat` and `os.lstat` are wrapped.

**Cost.** Once a handle's name has been read, each audited call, such as `id`, is slower. In the best of five runs on a busy machine, `copy.deepcopy` took
2.1 times as long, and h5py's lookups of small datasets 12 to 24% longer. Opening an NWB file took 4% less in one trial and 51% more in another.

**Test.** `test_linked_files.py::test_reading_a_name_leaves_open_and_pathlib_as_they_are`.

Any tester, reviewer or developer that this file credits was a model.
