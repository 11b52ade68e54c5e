# `gc` might never finish during a migration

**Found.** It was a recorded limit of [garbage collection](../garbage-collection.md).

**Cause.** A migration changes the epoch every 10 s. Each change restarted the walk of the manifests and the sweep, up to 20
times.

**Fix.** An attempt keeps the marked pages and each node's position, and only attempts without progress count. Garbage that
moves to a range that was swept stays until the next `gc`.

**Test.** `tests/unit/test_cluster_limits.py::test_collection_finishes_although_every_attempt_meets_a_new_epoch`.

## A blocked reader after the mount server's death

The other half of that limit does not show on Linux 6.9 or later: the guard has the dead server's requests resent, and answers those of killed
processes. `tests/integration/test_mount_server.py::test_reader_whose_request_the_killed_server_had_read_can_be_killed` shows it, and fails without the resend.
Earlier kernels have no way to resend. There such a reader exits when the guard closes the connection, once all readers have exited or been killed.
`tests/faults/test_mount_without_resend.py::test_reader_whose_request_the_killed_server_had_read_can_be_killed` is the expected failure. It makes the kernel refuse the
notification. No earlier kernel was run.

## Attempts

Both made that expected failure pass. Neither was kept.

| What was built | What broke |
| --- | --- |
| The guard answers every lost request ID with `EIO`, as a successor does | It cannot tell whose request it is. A live reader that was blocked in `numpy.fromfile` got 12 MiB of zeros, and exited with 0 |
| The server's request buffers are in a memory file, from which the guard takes the ID and the thread of each lost request | The file counts against `ulimit -f`: under `prlimit --fsize=30000000`, a `pinch run` of `cat` exited with 69 instead of 0. That is a new way for every mount to fail, on every kernel, to let a killed process exit earlier on old ones |
