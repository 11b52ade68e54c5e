# F324: the kill of a suspended job fails another run (open)

**Found by** the tester of stored paths. A run that started while the job on the version's path was suspended gets `EIO` and status 69 when that job is killed, even if it
reads only its own `{data}`. A regression from the fix of [F188](bug-F188-stored-path-vanishes.md).

**Cause.** A suspended server sends no copy of its connection, so the kill aborts it. The run cannot tell whether it had a request there.

**Attempt.** Joining again, which replaces the dead mount, gave the tester's script status 0 and the right value. But a run that was blocked in `test -f` under the stored path then
found the file absent, with status 0. That is worse than 69, so it was not kept.

**Left to try.** Take the descriptors from the suspended server with `pidfd_getfd`, which needs `PR_SET_PTRACER` under Yama and is refused in some containers.

**Test.** `tests/faults/test_mount_limits.py::test_run_outlives_the_kill_of_a_server_that_was_suspended_at_its_start`, an expected failure.
