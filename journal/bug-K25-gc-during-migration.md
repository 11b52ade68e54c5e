# `gc` might never finish during a migration

**Found.** It was a recorded limit of [garbage collection](garbage-collection.md).

**Cause.** A migration changes the epoch every 10 s. Each change restarted the walk of the manifests and the sweep, up to 20
times.

**Fix.** An attempt keeps the marked pages and each node's position, and only attempts without progress count. Garbage that
moves to a range that was swept stays until the next `gc`.

**Test.** `tests/unit/test_cluster_limits.py::test_collection_finishes_although_every_attempt_meets_a_new_epoch`.

## A blocked reader after the mount server's death

The other half of that limit does not show on Linux 6.9 or later: the guard has the dead server's requests resent, and answers those of killed
processes. `tests/integration/test_mount_server.py::test_reader_whose_request_the_killed_server_had_read_can_be_killed` shows it, and fails without the resend.
Earlier kernels have no way to resend, and were not tried. There such a reader exits when the guard closes the connection, once all readers have exited or been killed.
