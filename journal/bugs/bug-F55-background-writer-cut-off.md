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

## Attempts

Keeping the directory locked while any process of the run lives was built. After `pinch run ... sh -c 'echo a > a; sleep 8 &'`, the next run was refused with status 2, although nothing would write.

## Proof

When the second run starts, a process that will write later cannot be told from one that never will, so that run must either be refused for both or admitted for both. Once it has written, the two mounts have
different trees, and the first run's status has been returned. Merging the late write would put a result that was computed from the first tree into the second, under the second run's name.
The writer gets `EROFS`. `tests/faults/test_mount_limits.py::test_idle_background_writer_keeps_its_file_after_a_later_run` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
