# A deep manifest ended every replica

**Found.** By the operator tester. A `publish` token committed a manifest of 1,200 levels, and all replicas exited with
`RecursionError`, again after each restart.

**Cause.** A commit accepted any depth, the audit recursed, and an unexpected exception in a periodic task ended the process.

**Fix.** A commit refuses more than 32 levels, and the audit, which no longer recurses, reports a stored one as unreadable. It
also caps its counts: 30 levels that use one page 8 times each overflowed the status message. `repeat_forever` and the
reconciler survive any exception. The failure is logged with its traceback, and is in the status until the task succeeds. A
failed audit leaves no result, so the cluster is not healthy. That includes the audit of a catalog that awaits its restore,
which used to raise `IndexError`.

**Test.** `tests/faults/test_unknown_health.py::test_manifest_depth_is_limited` and
`test_failing_task_shows_in_the_status_until_it_works_again`;
`tests/unit/test_audit_logic.py::test_crafted_manifest_gives_an_encodable_result` and
`test_periodic_task_survives_an_unexpected_exception`.

Any tester, reviewer or developer that this file credits was a model.
