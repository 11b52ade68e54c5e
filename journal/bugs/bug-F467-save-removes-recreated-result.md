# F467: `save --overwrite` removed a recreated result whose local copy the user had deleted

**Found by** the retest of F444, whose fix caused it.

**Cause.** A path left `deleted_paths` only when a later mount's snapshot had it.

**Fix.** It leaves when a mount's writes are accepted and the output directory has it.

**Test.** `tests/integration/test_save_deleted_results.py::test_recreated_result_that_the_user_has_deleted_is_kept`.

Any tester, reviewer or developer that this file credits was a model.
