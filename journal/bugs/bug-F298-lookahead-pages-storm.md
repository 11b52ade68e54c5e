# F298: lookahead's manifest pages caused a fetch storm

**Found by** the worker tester, as a regression of the fix for [F185](bug-F185-page-allowance-disables-lookahead.md). In 256 MiB, a first run over 3,000 of 100,000 paths transferred
395 to 413 MiB of a 238 MiB version, and stalled longer than without prefetch.

**Cause.** The prediction process refetched pages without a bound, and they evicted those that the reader needed.

**Fix.** That change is undone, so all guesses share one allowance again. The script transfers 194 MiB, and 73 with `--no-prefetch`.

**Test.** `unit/test_session_pages.py::test_lookahead_pages_that_evict_each_other_cause_no_storm`, and the script `lookahead_pages_storm`.

**Cost.** F185, which costs only speed, is open again.

Any tester, reviewer or developer that this file credits was a model.
