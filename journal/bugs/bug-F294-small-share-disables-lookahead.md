# F294: below 1 GiB, a small memory tier had no lookahead or index inference

**Found by** the worker tester, as a regression of [K14](bug-K14-memory-kills.md). Under a shared agent in 512 MiB, 572 of 600 reads missed. Reads by an index fetched 197 MiB instead of 64.

**Cause.** The bound on the tier and the prediction processes was the run's own tier, and a process could not start unless that had room for it.

**Fix.** The bound is a quarter of the memory limit, less the cache's tables. It only shrinks the tier, to no less than 12 MiB. A process starts whenever the memory is free.

**Test.** `integration/test_memory_pressure.py::test_prediction_process_starts_beside_a_small_memory_tier`, and the script `small_share_disables_lookahead`.

**Cost.** With a small budget, the process adds to the tier again, as at 820a07a. A 16 MiB budget cannot hold a process of 19 MiB, so the allocation of 186 MiB that fitted beside it at 585ef15
must wait for the monitor. That case of `test_allocation_fits_a_small_worker_without_the_agent_reacting` was an expected failure, and passed with `--no-prefetch`.

**Narrowed** by the last fix of K14: this holds from 512 MiB. Below that, fitting the worker outranks lookahead, and the 16 MiB case passes. The remainder is [F417](bug-F417-no-prediction-with-small-budget.md).

Any tester, reviewer or developer that this file credits was a model.
