# A search beside a handle's name for a file that the version lacks failed the run

**Found by.** The tester of the handles' fixes. A regression from the second fix of K10.

**Symptom.** `Path(file.name).parent.glob("*.json")` gave status 2 in a directory without such a file.

**Cause.** Every pattern counted as a listing of the whole directory.

**Fix.** `glob.glob` and `Path.glob` are refused only if an entry matches. A listing, and a pattern with a wildcard above its last component, are still refused
for any other entry, which a local copy would have returned or searched.

**Cost.** None measured.

**Test.** `test_linked_files.py::test_search_for_a_file_that_the_version_lacks_fails_no_run`.

Any tester, reviewer or developer that this file credits was a model.
