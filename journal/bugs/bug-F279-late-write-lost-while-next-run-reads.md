# F279: a late write was lost while the next run only read

**Found by** the tester of the mount's fixes. A run left a background writer, and the next run continued the output directory and read for 15 s. The writer got
`EROFS` after 2 s, and both runs exited with 0.

**Cause.** A late write gave up on the directory's lock after the timeout that is meant for the start of a run.

**Fix.** The write waits for the lock without a timeout, holding no lock of the server, and the server logs that after 2 s. A fatal signal ends the wait. Once the
holder has written, the write gets `EROFS` at once, as it would afterwards ([F55](bug-F55-background-writer-cut-off.md)).

**Test.** `integration/test_late_writes.py::test_late_writer_waits_for_a_run_that_only_reads`, and the test after it.

**Still open** for a run that reads for over 18 s. The wait without a timeout deadlocked ([F308](bug-F308-waiting-late-writer-deadlocks-next-run.md)), and so did a wait that watched
the run's threads, so [F317](bug-F317-late-writer-deadlocks-standing-worker.md) gave it a timeout. `test_late_write_outlasts_a_long_run_that_only_reads` is the expected failure.

## Attempts

| Attempt | Result |
| --- | --- |
| No timeout | The next run deadlocked on a lookup in the writer's directory (F308) |
| No timeout, unless a descendant of the next run stays in one uninterruptible sleep | It deadlocked through a standing worker (F317) |
| After 18 s, the write is refused only if any thread of the machine stays in one such sleep for 2 s | F317's test passed. But the expected failure still failed on a busy machine, and a second write was refused after 28 s, although nothing else used the mount: `/proc` does not say which lock a thread waits for. On an idle machine, a run that waits for the writer itself would never end |

The write cannot proceed either, since the run that has the directory may still write, and one of the two would then be lost ([F55](bug-F55-background-writer-cut-off.md)).

Any tester, reviewer or developer that this file credits was a model.
