# F424: the stop of `pinch mount` waited for the holder of a deleted local file

**Found by** the tester of the runs' last fixes. A version was mounted at the path of its deleted local copy, of which a process still had a file open. A regression of the search for inherited files.

**Cause.** Only the text of the descriptor's link was compared with the mount's path.

**Fix.** A descriptor does not count if its mount has another device. [F433](bug-F433-refusal-names-deleted-local-file.md) was the same mistake in a message.

**Test.** `tests/integration/test_mount_command.py::test_stop_ignores_a_deleted_local_file_at_the_mount_s_path`.

Any tester, reviewer or developer that this file credits was a model.
