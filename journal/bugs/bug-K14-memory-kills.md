# K14: runs were killed for memory on a 256 MB worker

**Found by** the benchmark of the lab at peak: `ecog_band_power` with a 128 MiB budget.

**Cause.** The memory tier never shrank, and the prediction process ended only at 16 MiB of headroom. Pinch's processes had also grown by 19 MiB.

**Fix.** The agent samples the headroom, shrinks the tier and ends optional processes. [memory-pressure.md](../memory-pressure.md) has the design and the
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

That bound caused [F293](bug-F293-prediction-reserve-causes-refetch-storm.md) and [F294](bug-F294-small-share-disables-lookahead.md). Their fixes let the process add
20 MiB again, with a small budget, after refetches, and before the tier had filled.

`ecog_band_power` on the full-size `sub-03`, in 256 MiB with a 128 MiB budget over the `wan` link, with a step of 4 s. Runs that were killed:

| Window | 585ef15 | 820a07a | 890260b | With this fix |
| --- | --- | --- | --- | --- |
| 2 s | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 4 |
| 2.5 s | 2 of 4 | 2 of 4 | 0 of 4 | 0 of 4 |

## The tier pays for the prediction process

**Fix.** Below 512 MiB, the tier and the prediction processes together take at most what the tier alone would have allocated: its size, or the distinct bytes read if that is less,
minus 6 MiB for the growth of the other processes (`MemoryShare`). A process counts with its measured memory, and at least 24 MiB. It starts only if the tier keeps 12 MiB, and ends below 7.
The cache remembers the blocks that a tier of full size would still hold. Once their refetches outnumber the other fetches by 4 MiB, the process ends until the run has read 42 MiB of new data.
So epochs that far exceed the cache keep lookahead, and a working set within the budget stays cached.

The cgroup's anonymous, shared and kernel memory after random reads through the mount in 256 MiB, in MiB, one run each:

| Budget, data read | 585ef15 | Before | Now |
| --- | --- | --- | --- |
| 16 MiB, 96 MiB | 53.5 | 74.3 | 51.8 |
| 32 MiB, 96 MiB | 68.2 | | 66.5 |
| 64 MiB, 96 MiB | 97.0 | | 88.0 |
| 128 MiB, 96 MiB | 93.9 | 88.7 | 87.2 |
| Default, 96 MiB | 85.1 | 82.4 | 78.1 |
| Default, 20 MiB | 59.0, or 86.7 if it prefetched | | 63.4 to 66.8 |
| Default, 0.25 MiB | 36.3 | 40.5 | 40.5 |

**Test.** `test_allocation_fits_a_small_worker_without_the_agent_reacting`, five of whose cases had an OOM kill before this fix.

**Cost.** Below 512 MiB, lookahead and index inference start only after 42 MiB of reads, and never with a budget under 48 MiB or a default budget in less than 228 MiB.
The tier is 6 MiB smaller, so a budget of 16 MiB caches 8.3 MiB instead of 14.3. The process's start drops up to 30 MiB of blocks.

`test_cache_and_prediction_process_yield_to_the_analysis` once required Pinch and the idle analysis to hold 90 MiB. This bound keeps them below that through the mount, so the test requires 80 MiB and
allocates 190 MiB instead of 180, which is the same sum.

## Attempts

**Open: 4 to 6 MiB.** While the tier holds less than its size, or has only its minimum of 7 MiB, it cannot pay for the growth of the launcher, the agent, the mount server and the library: 4.2 MiB through
the mount and 5.8 through handles. That is the code of 75 more imports. The test's case with 1 MiB of reads is a strict expected failure.

| Built and measured, after one read | Mount | Handles |
| --- | --- | --- |
| 585ef15 | 36.3 | 41.6 |
| Unchanged | 40.5 | 47.4 |
| `gc.collect` and `malloc_trim` in each process after its start | 40.7 | 47.6 |
| Without the imports of `hmac`, `secrets` and `shutil`, which load OpenSSL's digests and two compressors | 39.9 | 46.0 |

Neither closes the gap, and neither was kept. An analysis that allocates more than ever fitted, faster than the tier shrinks, can be delayed only by the kernel, which needs write access to the cgroup.

Any tester, reviewer or developer that this file credits was a model.
