# F481: a reused device number hid an unmount

**Found by** CI on a busy machine: `test_run_that_starts_after_a_lazy_unmount_finds_a_stored_path[False]` got status 0 instead of 69, once.
A concurrent run could thus succeed although the version's path, where it may follow a stored path, had been absent for a while.

**Cause.** Two checks missed the unmount. The server's standby thread, if it first runs after the unmount, takes the absent mount for one in another namespace.
The launcher compared device numbers, and the kernel gave the next run's mount the number that had just become free, in each of five runs.
The late thread is inferred from the code: a hook that delays it gives the same failure.

**Fix.** The launcher also compares the time of the path's socket, which each new mount binds.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_unmount_fails_a_run_although_the_next_mount_has_the_same_device`. The unsteady test is unchanged.

Any tester, reviewer or developer that this file credits was a model.
