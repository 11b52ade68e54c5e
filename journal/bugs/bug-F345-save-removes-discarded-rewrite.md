# `save` removed a file whose rewrite the user had discarded

**Found.** By the clients tester. A run rewrote a Zarr chunk, the user removed it from the output directory, and the new version lacked it.

**Cause.** A rewrite and a deletion had the same record.

**Fix.** The record has the `mode` of the replacement, and the save is refused if that is absent. A replaced directory is saved as it is, like a new one: the run has deleted all that the version had
in it ([F377](bug-F377-save-refuses-after-scratch-removal.md)).

**Test.** `tests/integration/test_save_outputs.py`: `test_rewritten_file_that_the_user_has_removed_stays_in_the_dataset` and `test_deletions_apply_after_the_user_has_removed_a_new_file`.

**Cost and limits.** A mount that has changed anything writes its state once more at its end, if it has deletions or rewrites. Earlier releases ignore the field, and do not write it.

Any tester, reviewer or developer that this file credits was a model.
