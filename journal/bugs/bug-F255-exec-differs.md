# F255: a script without `#!` was refused, and an ignored SIGPIPE is reset (partly open)

**Found by** the tester of the clients. The first gave status 127. Also at 820a07a.

**Cause.** `subprocess` does not fall back to the shell as `execvp` does, and it resets the signals that Python ignores.

**Fix.** After `ENOEXEC`, the shell runs the command.

**Test.** `integration/test_mount_server.py::test_script_without_an_interpreter_line_runs`.

**Remaining.** Python ignores SIGPIPE and SIGXFSZ before any of Pinch's code runs, and records no earlier action. The parent's mask is no substitute: a Python parent ignores
them too, and resets them for its children. `faults/test_mount_limits.py::test_analysis_inherits_an_ignored_sigpipe` is expected to fail.

## Attempts

A `/bin/sh` script in front of Python, which read `SigIgn` from `/proc`, did see the ignored SIGPIPE. But it changed the environment: dash dropped `a.b=1` and an exported bash function, such as
the `module` command of clusters, reset `IFS` and added `PWD`. That is [F56](bug-F56-locale-changed.md)'s kind of bug, in every run.

## Proof

Under `python -m pinch`, and under any entry point that starts with Python, the action is overwritten before the first line of Pinch runs, and the kernel keeps no earlier one.

Any tester, reviewer or developer that this file credits was a model.
