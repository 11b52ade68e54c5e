# F391: a failed run's leftover logger keeps the output directory in use (open)

**Found by** the tester of the mount's fixes. A regression of [F342](bug-F342-open-file-loses-late-writes.md): each retry exits with 2 until the logger ends. The refusal named no process.

**Cause.** A late write locks the directory until its file is closed.

**Partial fix.** The refusal of a run, a mount or a save names the processes that have a file open for writing, and the `kill` command. The server records its ID and its mount in the lock file
for that. A run's notice no longer calls its mount read-only. `tests/integration/test_late_writes.py::test_refusal_names_the_logger_of_a_failed_run` shows it.

## Proof

The server cannot tell a log from a checkpoint that is half written. Admitting the retry means refusing that file's later writes, which is F342's loss. The refusal loses nothing.

**Test.** `tests/integration/test_late_writes.py::test_retry_starts_beside_the_logger_of_a_failed_run`, an expected failure.

Any tester, reviewer or developer that this file credits was a model.
