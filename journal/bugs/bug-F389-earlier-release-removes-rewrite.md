# A deletion by a run of 820a07a made an output directory unusable

**Found.** By the tester of the transfers' last fixes. A run rewrote a file, and a run of 820a07a deleted it in the same output directory. Later mounts and saves were refused. It was a regression from F345 and F365.

**Cause.** That release does not write the state for a name that is hidden already, so the record still had the replacement's `mode`.

**Fix.** Partial. The removal counts as a run's if its directory's mtime is within another run of that output directory in the history.

**Test.** `tests/integration/test_save_outputs.py`: `test_rewrite_that_an_earlier_release_has_removed_is_a_deletion`. Its case on another machine is the expected failure.

**Cost and limits.** It remains if that run was on another machine, or the directory has changed since.

## Proof

Such a run leaves only the file's absence, and a later ctime of the state, which its snapshot links. A removal by hand and `chmod -R` or `cp -a` leave the same, and accepting those removes a file from the
dataset. The refusal loses nothing. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
