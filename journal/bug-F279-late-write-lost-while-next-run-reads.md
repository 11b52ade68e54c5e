# F279: a late write was lost while the next run only read

**Found by** the tester of the mount's fixes. A run left a background writer, and the next run continued the output directory and read for 15 s. The writer got
`EROFS` after 2 s, and both runs exited with 0.

**Cause.** A late write gave up on the directory's lock after the timeout that is meant for the start of a run.

**Fix.** The write waits for the lock without a timeout, holding no lock of the server, and the server logs that after 2 s. A fatal signal ends the wait. Once the
holder has written, the write gets `EROFS` at once, as it would afterwards ([F55](bug-F55-background-writer-cut-off.md)).

**Test.** `integration/test_late_writes.py::test_late_writer_waits_for_a_run_that_only_reads`, and the test after it.

**Cost.** A run that has the directory, writes nothing, and waits for that very write of the earlier run's process, now waits until it is interrupted.
