# F386: the stop of `pinch mount` cut off a process that had inherited a read-only file

**Found by** the tester of the mount's fixes. `numpy.fromfile` on standard input summed 0.

**Cause.** The search of [F361](bug-F361-stop-cuts-off-inherited-writer.md) ran only while a file was open for writing.

**Fix.** Each stop searches once.

**Test.** `tests/integration/test_mount_command.py::test_stop_waits_for_a_process_that_has_inherited_a_read_only_file`.

Any tester, reviewer or developer that this file credits was a model.
