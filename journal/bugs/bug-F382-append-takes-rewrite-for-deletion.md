# `publish --base` took a discarded rewrite for a deletion

**Found.** By the tester of the transfers' last fixes. It advised `--remove` for a file that nobody had deleted. It was a regression from F357.

**Cause.** Every record without `source` counted as a deletion.

**Fix.** A record with a file's `mode` is a rewrite, and the base's file stays.

**Test.** `tests/integration/test_save_outputs.py`: `test_append_keeps_a_file_whose_rewrite_was_discarded`.

Any tester, reviewer or developer that this file credits was a model.
