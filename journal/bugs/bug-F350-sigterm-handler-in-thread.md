# F350: a transfer in a thread failed after a command had run in the same process

**Found by** CI at 24b75f5, in `test_nodes_join_and_drain_under_reads_and_publishes`, once.

**Cause.** A command that an earlier test ran in the process had made SIGTERM raise `KeyboardInterrupt`. `cancel_on_sigterm` then replaced that handler from a thread, where `signal.signal` raises `ValueError`.

**Fix.** It replaces a handler only in the main thread, by the check that `defer_interrupts` had.

**Test.** `tests/unit/test_interruption.py`, which failed before the fix.

Any tester, reviewer or developer that this file credits was a model.
