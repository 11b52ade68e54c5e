# `save` refused a run whose version had been published again

**Found.** By the operator tester. After a restore or a deletion, the same content had another number, and the save said only that the version does not exist.

**Cause.** The run's version was looked up by its number.

**Fix.** It is looked up by its manifest digest. If no version has that, conflicts cannot be detected, and the refusal names the remedies.

**Test.** `tests/integration/test_save_outputs.py`: `test_run_is_saved_once_its_deleted_version_is_published_again`.

Any tester, reviewer or developer that this file credits was a model.
