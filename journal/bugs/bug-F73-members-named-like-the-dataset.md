# Zarr members named like the dataset vanished

**Found by.** The handles tester.

**Symptom.** In `pinch://ecog`, the group `sub-01` lacked `ecog` and `ecog_filtered`.

**Cause.** zarr 3's `FsspecStore.list_dir` removes the store's path from a name that is already relative. An absolute path never
matches.

**Fix.** `ls` returns such names as a `str` subclass that keeps a slash before the name when zarr strips the directory. A leading slash
on all paths would have changed every name that programs see.

**Test.** `test_urls.py::test_listings_equal_those_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
