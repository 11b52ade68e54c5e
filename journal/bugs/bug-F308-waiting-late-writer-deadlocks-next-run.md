# F308: a waiting late writer deadlocked the next run

**Found by** a tester of the mount. A regression of [F279](bug-F279-late-write-lost-while-next-run-reads.md). The next run had the output directory and followed a stored
path into the first run's mount, where a background process was waiting to create a file. That run never ended.

**Cause.** The kernel locks the parent directory until CREATE is answered, so the run's lookup waited for the writer, which waited for the run.

**Fix.** Such a lookup sends no request, so the server watches the descendants of the lock's holder. If one stays in one uninterruptible sleep for 2 s, other than in a
read, the write gets `EROFS` and the server logs it, as before F279.

**Test.** `integration/test_late_writes.py::test_waiting_late_writer_does_not_block_the_run_that_it_waits_for`.

**Cost.** The late write is refused in that case, and also if the holder is stuck on a disk for 2 s. Other readers of that directory wait as long as the write does, so
a run that waits for one of them outside its own process tree, such as a standing dask worker, still waits until the writer is killed. That was
[F317](bug-F317-late-writer-deadlocks-standing-worker.md), whose timeout has replaced this fix.

Any tester, reviewer or developer that this file credits was a model.
