# F240: a `PYTHONPATH` inside the mount deadlocked Pinch's processes

**Found by** the tester of the clients. The run hung, and SIGTERM did not end it. Also at 820a07a.

**Cause.** The agent, the mount server and their helpers import lazily, and searched the mount that waited for them.

**Fix.** `pinch run` and `pinch mount` remove such entries from their own `sys.path` and `PYTHONPATH`, and replace an agent that was forked with them. The analysis
gets the original value.

**Test.** `integration/test_mount_server.py::test_python_path_in_the_mount_reaches_only_the_analysis`.

Any tester, reviewer or developer that this file credits was a model.
