# F661: concurrent `stat` calls deadlocked the mount at a limit on processes

**Found by** a model reviewer, as a regression of F524's fix.

**Symptom.** 32 threads that called `fstat` on a file that is open with `O_RDWR` hung under a `pids.max` of 64.

**Cause.** Each caller blocked a request thread on further requests, and a failure to start one more was ignored.

**Fix.** No request thread waits for other requests. Two queues, each with one thread, send those replies. If that thread cannot start, a `stat` writes nothing back.

**Cost.** Two threads, once they are needed.

**Test.** `integration/test_process_limits.py::test_concurrent_stats_and_writes_of_a_mapped_file_fit_the_process_limit`.
