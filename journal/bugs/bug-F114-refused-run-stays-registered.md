# A refused run stayed registered

**Found.** By the tester of the request record. Runs that were refused while the catalog awaited its restore blocked `delete`
for 30 days.

**Cause.** Admission registered the run before it reached the version's epoch and loaded its root page.

**Fix.** Both come first. Undoing the registration instead could remove that of a hedged copy that has succeeded.

**Test.** `tests/faults/test_unknown_health.py::test_run_that_is_refused_for_a_lost_manifest_is_not_registered`.

Any tester, reviewer or developer that this file credits was a model.
