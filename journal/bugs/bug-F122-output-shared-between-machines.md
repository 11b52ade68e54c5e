# A run on another machine took a running job's output

Found by the tester of clients and connectors. With two bindfs mounts as two clients, the second run moved the first one's
files aside. The first exited with 0, and `save` published half of its result.

**Cause.** The lock was on the directory, and neither NFS nor FUSE file systems forward such locks.

**Fix.** A mount also locks `.pinch-overlay/lock`, from its start or, in a new directory, its first write. For file systems
that share no locks, it compares `writer_run_id` before each write of the state and at its end. After a mismatch it exits
with 74, and the directory is marked as unfinished, since it may hold both runs' files.

**Test.** `tests/integration/test_output_integrity.py::test_run_on_another_machine_takes_no_output_unnoticed`. Real NFS was
not available.

**Cost.** Each write of the state first reads it.

Any tester, reviewer or developer that this file credits was a model.
