# F342: writes to a file that was open at the run's end were lost

**Found by** the tester of the clients. After SIGTERM, workers filled a mapping and created a marker for each row. The rerun summed 4096 for 8192, with status 0. An HDF5 checkpoint that
a step closed after its shell had died stayed corrupt.

**Cause.** After a signal or a status other than 0, open files got `EROFS`, which a writer through a mapping never sees. New files continued the output ([F55](bug-F55-background-writer-cut-off.md)).

**Fix.** A WRITE continues the output like any other late change. If one is refused, so is every later change, so that no marker vouches for it. The launcher tells the server of rejected
writes before it kills the orphans, whose exit waits for their writeback.

**Test.** `tests/integration/test_late_writes.py::test_file_that_is_open_at_the_run_s_end_keeps_its_later_writes`, and the two tests after it.

**Cost.** The first such write copies the file, and the directory is in use until the file is closed.

Any tester, reviewer or developer that this file credits was a model.
