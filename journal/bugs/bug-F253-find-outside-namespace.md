# F253: `find {data}` listed nothing from outside a run's namespace

**Found by** the tester of the clients. The run exited with 0. Also at 820a07a.

**Cause.** From outside, `{data}` itself was the symlink, which `find`, `du` and `tar` do not follow.

**Fix.** Its parent is the symlink.

**Test.** `integration/test_concurrent_runs.py::test_find_lists_a_namespace_s_mount_from_outside`.

**Remaining.** From outside, `realpath` fails with `ELOOP`, since it reads `/proc/PID/root` as `/`.

## Proof

`realpath` resolves the text of each link in the caller's namespace, and must end at a path without links. Outside the run's namespace, no such path leads to the mount: creating one is the
permission whose absence made the run use a namespace. It fails with an error, and opening the path works.
`tests/faults/test_mount_limits.py::test_real_path_of_a_namespace_s_mount_is_found_from_outside` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
