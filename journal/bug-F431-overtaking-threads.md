# F431: lookahead depends on the order in which a pool's threads read

**Found by** CI at b1694ec, on a busy machine: a case of `test_loop_is_forecast` had 37 misses of 300. Its case `thread pool` gave 5 to 27 in 41 runs under that load.

**Cause.** The machine's scheduler chose the order of the threads' reads, so the test's input differed between runs. That run did not name the case, and its 37 misses were not reproduced, so this is inferred. With a fixed order the count hardly varies: 5 if the reads are in order,
8 if every second group of four is shuffled, and 269 or 270 if every group is.

**The test** now uses the second order, with the same limit. The third is the expected failure `test_pool_whose_threads_always_overtake_each_other_is_forecast`.

**Open, not attempted.** Lookahead does not follow the third order. That costs stalls on a first run, and no result.
