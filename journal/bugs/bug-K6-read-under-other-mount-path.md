# A run swallowed a failed read under another's `--mount-path`

Found by the promise check (finding 25). It exited with 0 and a wrong sum.

**Cause.** Only default paths were checked for other runs.

**Fix.** Every run's mount is checked, at an open, a change and a failed request. The reading run fails with 69.

**Test.** `tests/integration/test_failure_propagation.py::test_run_that_reads_under_another_mount_path_fails`.

**Cost.** Concurrent runs can no longer share one run's `--mount-path`. They can share a `pinch mount`, whose reads never
fail.

Any tester, reviewer or developer that this file credits was a model.
