# F320: `open` under a temporary path gave `ENOTCONN` while its run ended

**Found by** the tester of stored paths, in 8 of 220 tasks of plain job arrays, all with status 0. A regression against 820a07a.

**Cause.** A server without a reader at the run's end prepared to exit, and refused every request that had to wait. A concurrent run was still admitted
while the output was synced.

**Fix.** The server of a temporary path closes as if it had readers, and decides afterwards whether to stay. A concurrent run that still gets `ENOTCONN`,
as from the mount of a failed run, exits with 69. That last step has no test of its own.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_file_is_opened_under_a_temporary_path_while_its_run_syncs`.

**Cost.** Such a run opens its output files once more at its end, and waits for its unmount. A first `open` there waits for the sync.

**Remaining.** From reading: a run that opens a file between the last check for readers and the unmount, and keeps it for over 0.25 s, exits with 69.

That was not reproduced. With the server stopped by `strace` on entering `umount2`, a third run opened a file, read it 20 s later and exited with 0, and the server was still running. It has no expected failure.

Any tester, reviewer or developer that this file credits was a model.
