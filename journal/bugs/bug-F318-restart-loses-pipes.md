# F318: the restart for `LD_LIBRARY_PATH` lost a configuration or a report that was a pipe

**Found by** a review of [F282](bug-F282-library-path-in-mount-deadlocks.md), which caused it. It needs an entry of `LD_LIBRARY_PATH` in the mount. No other case restarts.

**Cause.** The command opened both files again. A configuration from a pipe was then empty, which gave a misleading error. The reader of a named pipe for `--report` got
end-of-file and no report, and the second `open` blocked.

**Fix.** Before the restart, such a pipe is refused with status 2, and the message names the variable and the remedy. An inherited pipe for the report, such as `/dev/stdout`, works.

**Test.** `integration/test_mount_server.py::test_restart_for_the_library_path_loses_no_pipe`.

**Cost.** That combination is refused. The first fix crashed on `--report -` with `PYTHONUNBUFFERED`, whose file name is an integer, so the check now uses the descriptor.

Any tester, reviewer or developer that this file credits was a model.
