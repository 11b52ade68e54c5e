# F433: a refusal advised killing the writer of a deleted local file

**Found by** the search for other places with the mistake of [F424](bug-F424-stop-waits-for-deleted-local-file.md). The refusal of an output directory that is in use named, in its `kill` command,
a process that had a deleted local file open at the mount's path.

**Cause.** `has_writable_file` compared only the text of the descriptor's link.

**Fix.** A descriptor does not count if its mount has another device.

**Test.** `tests/integration/test_late_writes.py::test_refusal_omits_the_writer_of_a_deleted_local_file_at_the_mount_s_path`.

Any tester, reviewer or developer that this file credits was a model.
