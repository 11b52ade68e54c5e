# The status reported collected chunks as lost

**Found.** By the history tester, in 2 of 4 runs that deleted and collected a version during `status --check`.

**Cause.** The audit listed the versions before the files, and filtered its result by that list.

**Fix.** With any damage, it lists the versions again. It also lists the files again if chunks seem lost and the placement has
changed meanwhile.

**Test.** `tests/unit/test_audit_logic.py::test_version_that_is_deleted_during_an_audit_is_not_damaged`.

Any tester, reviewer or developer that this file credits was a model.
