# F324: the kill of a suspended job fails another run

**Found by** the tester of stored paths. A run that started while the job on the version's path was suspended gets `EIO` and status 69 when that job is killed, even if it
reads only its own `{data}`. A regression from the fix of [F188](bug-F188-stored-path-vanishes.md).

**Cause.** A suspended server sends no copy of its connection, so the kill aborts it. The run cannot tell whether it had a request there.

**Fix.** After 3 s without an answer, the run takes the descriptors from the suspended server with `pidfd_getfd`. Their numbers are in the name of a memory file of that server.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_run_outlives_the_kill_of_a_server_that_was_suspended_at_its_start`.

## Attempts

The status is still 69 where the kernel refuses that call: before Linux 5.6, under Yama's `ptrace_scope` 1 without root, and under some seccomp filters
(`tests/faults/test_mount_limits.py::test_run_that_may_not_trace_outlives_the_kill_of_a_suspended_server`).

Joining again, which replaces the dead mount, gave the tester's script status 0 and the right value. But a run that was blocked in `test -f` under the stored path then
found the file absent, with status 0. That is worse than 69, so it was not kept.

`PR_SET_PTRACER_ANY` would lift Yama's refusal. It is ruled out, since it would open a process that holds the token to every process of the user, against the administrator's setting.

Any tester, reviewer or developer that this file credits was a model.
