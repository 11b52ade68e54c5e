# F253: `find {data}` listed nothing from outside a run's namespace

**Found by** the tester of the clients. The run exited with 0. Also at 820a07a.

**Cause.** From outside, `{data}` itself was the symlink, which `find`, `du` and `tar` do not follow.

**Fix.** Its parent is the symlink.

**Test.** `integration/test_concurrent_runs.py::test_find_lists_a_namespace_s_mount_from_outside`.

**Remaining.** From outside, `realpath` fails with `ELOOP`, since it reads `/proc/PID/root` as `/`.
