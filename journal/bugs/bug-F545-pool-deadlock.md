# F545: an error during an upload deadlocks the process pool

**Found by** a model tester, at 2fda4512. A publish with one Git LFS pointer among 30,000 files hung and ignored SIGTERM, and a task stayed `running`.

**Cause.** All processes of a `ProcessPoolExecutor` share one pipe for results. If one exits in the middle of a result, the executor's thread gets no EOF, and `shutdown` joins it. A memory kill does the same, so reordering the shutdown would have left a hang.

**Fix.** Each process has its own connection and one thread. The pool kills its processes when it ends, which wakes those threads. It needs no semaphores or resource tracker any more.

**Test.** `tests/integration/test_process_pool.py::test_pool_ends_although_a_process_has_sent_part_of_a_result`. Both cases hang without the fix.
