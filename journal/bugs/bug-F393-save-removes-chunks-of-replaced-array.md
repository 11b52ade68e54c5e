# `save` removed chunks that the user had discarded from a replaced Zarr array

**Found.** By the tester of the transfers' last fixes. The saved array had only fill values. F377 had reopened this case of F345.

**Cause.** A replaced directory was saved as it is, but Zarr reads an absent chunk without an error.

**Fix.** A chunk of the dataset that the output's array lacks is refused if the array has changed since the run, which [F425](bug-F425-save-blames-unwritten-chunk.md) detects.

**Test.** `tests/integration/test_save_outputs.py`: the case with `.zarray` of `test_rewritten_file_that_the_user_has_removed_stays_in_the_dataset`.

**Cost and limits.** Other files that the user removes from a replaced directory are absent in the version, as from a new directory.

Any tester, reviewer or developer that this file credits was a model.
