# F274: a pool hung after SIGBUS in a mapping under a stored path

**Found by** the tester of the mount's fixes. A variant of F256.

**Cause.** A server watched only its own run's failed page faults.

**Fix.** It records the run of each, and ends that run.

**Test.** `tests/integration/test_stored_paths.py::test_pool_does_not_hang_after_a_failed_page_fault_under_a_stored_path`.

**Remaining.** If that server is killed within the 10 s that it waits, the run is not ended.

The cause is that of the remainder of [F256](bug-F256-pool-hangs-after-sigbus.md), whose expected failure kills the run's own server. This variant was not reproduced separately.

## Attempts

F256's attempt, a kill of the run 10 s after its server's death, also killed an analysis that had no failed page fault. It was not run for a stored path, where it would have to
end each run that has used that path.

Any tester, reviewer or developer that this file credits was a model.
