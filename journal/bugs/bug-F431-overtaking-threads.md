# F431: lookahead depends on the order in which a pool's threads read

**Found by** CI at b1694ec, on a busy machine: the case `thread pool` of `test_loop_is_forecast` had 37 misses of 300. It gave 5 to 27 in 41 runs under that load.

**Cause.** The machine's scheduler chose the order of the threads' reads, so the test's input differed between runs. The 37 misses were not reproduced. With a fixed order the count hardly varies: 5 if the reads are in order,
8 if every second group of four is shuffled, and 269 or 270 if every group is.

**The test** now uses the second order, with the same limit. The third is the expected failure `test_pool_whose_threads_always_overtake_each_other_is_forecast`.

**Open.** Lookahead does not follow the third order, since a search starts from four steps that are consecutive in the sequence. That costs stalls on a first run, and no result.

## Attempts

Both also match the other 23 orders of a pool's last four steps. They ran through `tests/support/lookahead.py`, with 2 and 20 ms of search time for each miss. Misses of 300:

| | The third order | Four threads that read the keys of a dict in order |
| --- | --- | --- |
| Unchanged | 270 | 5, in 12 runs |
| In every batch | 5 | 295 in 1 run of 12 |
| Only in the starts of containers, after a pass has failed | 5 or 239 | 295 in 1 run of 12 |

Each lost a sequence that the unchanged search found each time, for a reason that was not established. They also give every pool up to 24 times the patterns to match, and as many more chances of a coincidence.
A pool that reads nearly in order is the common one, so neither was kept.

Any tester, reviewer or developer that this file credits was a model.
