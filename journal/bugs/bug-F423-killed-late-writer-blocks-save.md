# F423: `save` advised repeating a successful run whose late writer was killed

**Found by** the tester of the runs' last fixes. A batch system killed a leftover monitor and the mount server. `save` exited with 2 and "run it again". A regression of [F385](bug-F385-killed-late-writer-keeps-markers.md).

**Cause.** The late writes are unfinished, and only a mount rolls them back.

**Fix.** The refusal names this cause, and the command that moves only those writes aside. The save then succeeds.

**Test.** `tests/integration/test_late_writes.py::test_late_writes_of_a_killed_server_are_moved_aside`.

**Cost.** One more command, since `save` does not change an output directory.

Any tester, reviewer or developer that this file credits was a model.
