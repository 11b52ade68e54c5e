# A script hung at its exit after pyarrow's readahead

**Found by.** The handles tester.

**Symptom.** 17 of 40 scripts that ended after `Dataset.head()` never exited, and some aborted.

**Cause.** A thread that read after the exit handler was blocked for ever, as a daemon thread. pyarrow joins its threads.

**Fix.** A native thread gets the error instead, and the exit handler waits until such threads are idle: 50 ms at least, 5 s at most,
and only if one has read. Waiting only for those in Python code left 2 aborts in 10 runs, probably of decoding threads that took the
GIL. Waiting also for runnable ones left none in 10.

**Test.** `test_unreported_failures.py::test_native_thread_that_reads_at_exit_is_not_blocked`.

Any tester, reviewer or developer that this file credits was a model.
