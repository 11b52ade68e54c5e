# One unreadable manifest ended `gc` for all later datasets

**Found.** As a tester's untried lead, which a test confirmed.

**Cause.** The error had the type of an unavailable cluster, which ends the command.

**Fix.** It has its own type. `gc` reports the dataset, deletes nothing in it, continues, and exits with 69 as before.

**Test.** `tests/faults/test_unknown_health.py::test_collection_continues_after_an_unreadable_manifest`.

Any tester, reviewer or developer that this file credits was a model.
