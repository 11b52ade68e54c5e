# F293: a working set that fitted the budget was fetched ten times in 256 MiB

**Found by** the worker tester, as a regression of [K14](bug-K14-memory-kills.md). 20 shuffled epochs over 40 MiB with a 64 MiB budget transferred 411 MiB instead of 41.

**Cause.** The memory tier gave up 28 MiB for the prediction process, however much memory was free. The resulting misses kept that process in use.

**Fix.** After 12 MiB of refetches the fixed bound ends for the run, and only the memory monitor bounds the tier. The script transfers 75 MiB.
Ending the process instead would take lookahead from every run whose epochs exceed the cache.

**Test.** `integration/test_memory_pressure.py::test_working_set_within_the_budget_stays_cached`, and the script `prediction_reserve_causes_refetch_storm`.

**Cost.** Such a run refetches about 20 to 35 MiB once. After that, a very fast allocation races with the monitor, as it did before K14's bound.

**Replaced** by the last fix of K14: the process now ends, but only when its memory causes most fetches. The cache counts those, and each step of the agent checks the count.
The test's bound therefore depends on no timer. A working set under 42 MiB starts no process, and is fetched once.

Any tester, reviewer or developer that this file credits was a model.
