# A process substitution's file was truncated

Found by the mount tester. `tee >(gzip > {data}/x.gz)` left 524,288 of 640,981 bytes, with status 0.

**Cause.** The mount became read-only as soon as the analysis exited, and `EROFS` was recorded as no failure.

**Fix.** The server first waits, for up to 10 s, while a file is open for writing, while changes continue, and while an
orphan of the same session has a pipe without writers as its standard input. A writer that is still active then turns status
0 into 74.

**Test.** `tests/integration/test_output_integrity.py::test_process_substitution_finishes_its_file` and
`test_writer_that_is_cut_off_fails_the_run`.

**Cost.** A daemon that keeps a file under `{data}` open for writing delays the run by 10 s, and fails it.

## A writer that is idle at the run's end

It cannot be told from a daemon that only reads, and got `EROFS` after the run had succeeded.

**Fix.** A descendant's write waits for the launcher's decision. If the run's writes were kept, and nothing else has written the output
directory, the server locks it again and continues like `pinch mount`, whose reads cannot fail either. It syncs and unlocks after 1 s without an
open file or a change. Other processes still get `EROFS`.

**Test.** `tests/integration/test_late_writes.py`.

**Cost.** Each such episode takes a new snapshot, so it copies a file that it appends to. A `save` before the late write lacks it, as on a local copy.

**Remaining.** After another run has written the directory, the write gets `EROFS`: the mount's tree is no longer the directory's. Locking the
directory for as long as any descendant lives would refuse every run after one that leaves a daemon (`tests/faults/test_mount_limits.py`).
