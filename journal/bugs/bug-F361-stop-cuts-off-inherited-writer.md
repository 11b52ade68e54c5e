# F361: the stop of `pinch mount` cut off a process that had inherited its file

**Found by** the tester of the clients. After SIGTERM, the mount saved 1 of 30 rows and exited with 0, and the writer got `EROFS`. Also at 820a07a.

**Cause.** That process had opened nothing, so it was no reader.

**Fix.** A stop also waits for the processes that have a descriptor in the mount.

**Test.** `tests/integration/test_mount_command.py::test_stop_waits_for_a_process_that_has_inherited_a_writable_file`.

Any tester, reviewer or developer that this file credits was a model.
