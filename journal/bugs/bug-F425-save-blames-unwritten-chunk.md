# F425: `save` refused a replaced Zarr array after the removal of a scratch file in it

**Found by** the tester of the runs' last fixes. A run replaced an array with a sparser one, and the user deleted a lock file in it. `save` exited with 2, and named a chunk that the run never wrote.
A regression of [F393](bug-F393-save-removes-chunks-of-replaced-array.md).

**Cause.** The directory's mtime does not show which entry has changed. A margin on the mtime, the first attempt, accepted a chunk that was removed just after the run.

**Fix.** At its end, a mount records a digest of the chunks' names for each array in a replaced directory. `save` compares that, and uses the mtime only without a digest.

**Test.** `tests/integration/test_save_outputs.py::test_replaced_array_is_saved_after_the_user_has_removed_a_scratch_file`. `test_replaced_array_may_have_a_symlink_into_the_mount` guards the listing.

**Cost and limits.** One more listing of each replaced directory at the end of a mount, and in `save`. `chunk_digests` is a new field of the state, which earlier releases ignore. A scratch file with a chunk's name, such as `123`, counts as a chunk.

Any tester, reviewer or developer that this file credits was a model.
