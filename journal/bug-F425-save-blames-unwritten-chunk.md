# F425: `save` refuses a replaced Zarr array after the removal of a scratch file in it (open)

**Found by** the tester of the runs' last fixes. A run replaced an array with a sparser one, and the user deleted a lock file in it. `save` exits with 2, and names a chunk that the run never wrote.
A regression of [F393](bug-F393-save-removes-chunks-of-replaced-array.md), which stays, since that bug published fill values.

**Cause.** The directory's mtime does not show which entry has changed. By reading, a file server whose clock is ahead has the same effect.

**Mitigation.** The refusal names `pinch publish --base` with `--remove`, which published the run's array in the tester's case.

**Test.** `tests/integration/test_save_outputs.py::test_replaced_array_is_saved_after_the_user_has_removed_a_scratch_file`, an expected failure.

## Attempts

A margin of `MAX_CLOCK_SKEW_SECONDS` on the mtime accepted a chunk that was removed just after the run: the case with `.zarray` of `test_rewritten_file_that_the_user_has_removed_stays_in_the_dataset` failed.

## Proof

An existing output directory has no list of a replaced directory's entries. Removing a scratch file and removing a chunk leave the same entries, records and times.
For new directories, the state could list those entries. That change of the format was not built, for lack of time.
