# F87: SIGTERM failed a read whose data was arriving

**Found by** the stress tester, on a 10 Mbit/s link: status 69, and no checkpoint.

**Cause.** SIGINT and SIGTERM gave every awaited transfer 1 s, whatever its progress.

**Fix.** They now fail only a transfer that is stalled: one for which no data has arrived for 5 s, which is also when the stall is announced.
[F89](bug-F89-read-behind-prefetch.md) defines progress. **Cost:** Ctrl-C can take 5 s, instead of 1, to end a read that has just stalled.

**Test.** `unit/test_stall_timeout.py::test_interrupt_fails_only_a_stalled_read`, and the script `sigterm_fails_read_on_slow_link`.

Any tester, reviewer or developer that this file credits was a model.
