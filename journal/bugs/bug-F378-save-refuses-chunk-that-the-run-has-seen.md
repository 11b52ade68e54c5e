# `save --overwrite` refused a chunk because of a version before the run's

**Found.** By the tester of the transfers' last fixes. It was a regression from F346.

**Cause.** A run that had only created files was checked against all versions.

**Fix.** In the run's own dataset, only later versions than its own count.

**Test.** `tests/integration/test_save_outputs.py`: `test_chunk_is_overwritten_beside_one_that_the_run_has_seen`.

Any tester, reviewer or developer that this file credits was a model.
