# F720: one run's `ulimit -u` limits the user's other runs

**Found by** a model. The fix of F528 caused it, and it was never released. Beside a run under `ulimit -Su 256`, another failed at 234 threads.

**Cause.** The kernel charges all members of a user namespace against its creator's limits on processes, locked memory, signals and message queues.

**Fix.** Only runs with equal limits share a namespace, as the ranks of one MPI job do.

**Test.** `tests/integration/test_default_paths.py::test_runs_with_different_process_limits_share_no_user_namespace`
