# A process substitution's file was truncated

Found by the mount tester. `tee >(gzip > {data}/x.gz)` left 524,288 of 640,981 bytes, with status 0.

**Cause.** The mount became read-only as soon as the analysis exited, and `EROFS` was recorded as no failure.

**Fix.** The server first waits, for up to 10 s, while a file is open for writing, while changes continue, and while an
orphan of the same session has a pipe without writers as its standard input. A writer that is still active then turns status
0 into 74.

**Test.** `tests/integration/test_output_integrity.py::test_process_substitution_finishes_its_file` and
`test_writer_that_is_cut_off_fails_the_run`.

**Cost.** A daemon that keeps a file under `{data}` open for writing delays the run by 10 s, and fails it. **Remaining.** A
background process that is idle at the end, and opens its file later, gets `EROFS` after the run has succeeded. It cannot be
told from a daemon that only reads.
