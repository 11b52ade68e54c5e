# F387: `pinch mount` never stopped while a script polled for its exit

**Found by** the tester of the mount's fixes. A regression of [F361](bug-F361-stop-cuts-off-inherited-writer.md). The script had its log in the mount.

**Cause.** The search was repeated, and found each new `sleep` with that log.

**Fix.** It runs once, and ignores the files that the stop's sender has open.

**Test.** `tests/integration/test_mount_command.py::test_stop_ignores_a_process_that_shares_the_sender_s_log`.

[F412](bug-F412-stop-misses-later-inheritor.md) has repeated the search since, and narrowed that rule.

**Cost.** A child that shares only such a file with the sender is not awaited, as at 820a07a.

Any tester, reviewer or developer that this file credits was a model.
