# F317: a waiting late writer deadlocked a run that waited for a standing worker

**Found by** a tester of the mount. A regression of [F279](bug-F279-late-write-lost-while-next-run-reads.md) that the fix of
[F308](bug-F308-waiting-late-writer-deadlocks-next-run.md) missed. The next run had the output directory, and handed a stored path to a process outside its tree. It never ended.

**Cause.** The late write waited for the run without a timeout, while the kernel held the parent directory's lock for it. The worker's lookup waited for that lock, and the run for
the worker. F308's check of thread states saw only the run's descendants, and no such check can see every way in which a run depends on another process.

**Fix.** The check is deleted. Late writes wait for at most 18 s, and then get `EROFS`, which the server logs. They share one deadline until one succeeds, since a writer that retries
would otherwise block each lookup again. No value is right for all cases. This one lies between F279's reader of 15 s and the 20 s after which this report called it a hang.

**Test.** `integration/test_late_writes.py::test_late_writes_do_not_deadlock_a_run_that_waits_for_a_standing_worker`.

**Cost.** Lookups in the writer's directory can wait 18 s. F279 is open again for a run that reads for longer.

Any tester, reviewer or developer that this file credits was a model.
