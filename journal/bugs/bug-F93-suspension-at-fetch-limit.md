# F93: a suspension counted towards a stall at `--max-fetch`

**Found by** the stress tester: a job that resumed failed at once, before `pinch limit` could reach it.

**Cause.** `LimitStalls` used plain deadlines. Only the fetcher discounted a suspension.

**Fix.** Blocked requests are retried at least every 50 ms, so a gap of over 0.5 s between two attempts extends all deadlines.

**Test.** `unit/test_stall_timeout.py::test_suspension_does_not_count_towards_a_stall_at_the_fetch_limit`, and the script `suspension_counts_towards_limit_stall`.

Any tester, reviewer or developer that this file credits was a model.
