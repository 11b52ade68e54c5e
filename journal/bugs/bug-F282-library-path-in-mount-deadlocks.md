# F282: an `LD_LIBRARY_PATH` inside the mount deadlocked Pinch's processes

**Found by** the tester of the mount's fixes. A background process's read never returned. Also at 820a07a. A variant of [F240](bug-F240-python-path-in-mount.md).

**Cause.** The dynamic loader of the new agent and of the guard process searched the mount that waited for them.

**Fix.** `LD_LIBRARY_PATH`, `LD_PRELOAD` and `PATH` are filtered like `PYTHONPATH`, and the analysis gets the original values. That alone still hung if the entry was
the mount point itself: the loader reads the variable once, so the forked processes keep searching a directory that existed at the start. So the command starts itself
again if `LD_LIBRARY_PATH` has changed.

**Test.** `integration/test_mount_server.py::test_library_path_in_the_mount_reaches_only_the_analysis`. `LD_PRELOAD` was not tried.

**Cost.** A second start of Python, only with such an entry. The command then opens its configuration and `--report` again, so neither can be a pipe ([F318](bug-F318-restart-loses-pipes.md)).

Any tester, reviewer or developer that this file credits was a model.
