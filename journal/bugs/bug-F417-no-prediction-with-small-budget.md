# Below 512 MiB, a run with a small budget has no lookahead or index inference

**Found by.** The second reader of the worker's tests. It is [F294](bug-F294-small-share-disables-lookahead.md) again, a cost of the last fix of
[K14](bug-K14-memory-kills.md), and is open.

**Symptom.** No prediction process starts with a budget under 48 MiB, or with the default budget in less than 228 MiB. Otherwise it starts after 42 MiB of reads.

**Cause.** The memory tier pays for the process, and a small tier has no 24 MiB to give.

## Attempts

The fix of F294 started the process whenever the memory was free. Five cases of `test_allocation_fits_a_small_worker_without_the_agent_reacting` then had an OOM kill, for
allocations that fitted at 585ef15. A kill is worse than a slower first run.

Three more rules were built, and run in 256 MiB on a busy machine. Misses are of 400 reads of 16 KiB by a shuffled list, in 1.5 GiB with a budget of 128 MiB. For the kills, an analysis with the default budget
made 40 reads of 4 KiB and then took 205 MiB of huge pages, while the agent was running.

| The process starts | Misses | Runs with an OOM kill | `integration/test_memory_pressure.py` |
| --- | --- | --- | --- |
| After 42 MiB of reads (kept) | 390 to 393 | 0 of 16 | Passes |
| Whenever the memory is free, within the tier's full size, and ends first under pressure | 55 to 143 | 4 of 16, 3 of them of the analysis | The allocation of 184 MiB after 20 MiB of reads is killed |
| The same, with the tier held at 9 or 12 MiB until the reads pay for more | 42, 95 | 2 of 8, both of the analysis | With 12 MiB, those of 184 and 186 MiB are killed |
| Once the cache has held 42 MiB, prefetched blocks included | 279, 299 | 0 of 12 | A working set of 48 MiB fetches up to 106, of the 96 allowed |

With the tier held at 7 MiB, lookahead avoided no miss: the demand reserve leaves a window of 15 blocks. The last rule drops prefetched blocks that are then fetched again.
Counting those as displaced, so that the process ends sooner, still gave 78 to 98 MiB. None of the rules was kept.

## Proof

At 585ef15, a run that has fetched little holds about 37 MiB, so an analysis may take all the rest at once. The process has 16 MiB of private memory after its imports, and its window needs several more.
Without swap the kernel cannot reclaim them, and they must not be in a file, since they hold what lookahead has read. They are free only once the agent has been scheduled to kill the process, and the process
to exit. Nothing delays the analysis meanwhile, without write access to the cgroup. Before the analysis allocates, its reads and its headroom are those of one that never will. So any rule that starts the
process before the tier can pay for it kills some analysis that fitted.

**Test.** Expected failures in `unit/test_memory_pressure.py`: `test_prediction_process_has_room_after_the_first_reads_below_512_mib`, and `test_prediction_process_has_room_beside_a_small_tier_below_512_mib`,
which has the two cases that K14's fix removed from `test_prediction_process_starts_beside_a_small_memory_tier`.

Any tester, reviewer or developer that this file credits was a model.
