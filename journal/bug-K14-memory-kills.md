# K14: runs were killed for memory on a 256 MB worker

**Found by** the benchmark of the lab at peak: `ecog_band_power` with a 128 MiB budget.

**Cause.** The memory tier never shrank, and the prediction process ended only at 16 MiB of headroom. Pinch's processes had also grown by 19 MiB.

**Fix.** The agent samples the headroom, shrinks the tier and ends optional processes. [memory-pressure.md](memory-pressure.md) has the design and the
measurements of its first version, which were not repeated for this one. The tier gives back up to 50 MiB on such a worker, more than the processes have grown.
A cgroup below 48 MiB is refused: at 32 MiB the agent was killed during its imports, and at 48 MiB a small run passed.

**Test.** `integration/test_memory_pressure.py`, whose analysis peaks at 185 of 256 MiB, shows the kill; `unit/test_memory_pressure.py`; `unit/test_scheduler.py` with random resizes.

**Cost.** A sample every 2 to 16 ms on a small worker, and refetches of the blocks that a shrinking tier drops. An allocation that takes nearly all remaining
memory faster than the agent can free it can still be killed: only the kernel could delay it. `integration/test_worker_limits.py::test_cache_yields_to_a_very_fast_allocation`
shows that race as an expected failure that is not strict: it failed 3 times of 3, and passed once with the allocations spread over 2 s.

## The remainder: an allocation that fitted at 585ef15

**Reproduced.** After random reads in 256 MiB, an analysis took huge pages at once: 140 to 195 MiB, by the budget. At 585ef15, 21 runs of 21 passed. At 890260b, 3 of 21 were killed, and the kernel
killed the prediction process in 5 more. Pinch's other processes had grown by 2 to 4 MiB, and the prediction process adds 19.

**Partial fix.** Below 1 GiB, the memory tier paid for both, so the total was at most that of 585ef15 before the agent reacted. The same allocations then passed 30 times of 30, without any kill.
The expected failure above allocates more than fitted at 585ef15, and remains.

**Test.** `integration/test_memory_pressure.py::test_allocation_fits_a_small_worker_without_the_agent_reacting` stops the agent during the allocation.

**Cost.** In 256 MiB with a 128 MiB budget, the tier has 53 MiB instead of 57, and 29 while the prediction process runs.

**Open.** That bound caused [F293](bug-F293-prediction-reserve-causes-refetch-storm.md) and [F294](bug-F294-small-share-disables-lookahead.md). It now applies only to a memory tier near a quarter of
the limit, and only until the run has refetched 12 MiB. Otherwise the total is up to about 20 MiB above that of 585ef15 until the monitor reacts. The test's 16 MiB case with prefetch
is an expected failure. The 30 runs above and the table below were not repeated with the narrower bound.

`ecog_band_power` on the full-size `sub-03`, in 256 MiB with a 128 MiB budget over the `wan` link, with a step of 4 s. Runs that were killed:

| Window | 585ef15 | 820a07a | 890260b | With this fix |
| --- | --- | --- | --- | --- |
| 2 s | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 4 |
| 2.5 s | 2 of 4 | 2 of 4 | 0 of 4 | 0 of 4 |
