# Memory on a small worker

All runs were on one loaded machine (cgroup v1), over the emulated `wan` link, with the cluster, the emulator and the worker on
three CPUs. The day's dataset was at `--scale 0.1`. The machine's speed drifted twofold, so only counts and stalls compare.

## The fault

`ecog_band_power.first` was OOM-killed in one of three passes of the day's mix, and so were 1 to 3 runs in each trial of the lab at
peak. Its four threads peak at 90 to 130 MiB, depending on how they overlap. Pinch held a memory tier of 64 MiB, 39 MiB of processes
and a prediction process of 20 MiB. The tier never shrank, and the prediction process ended only at 16 MiB of headroom, checked
every 50 ms. A kill of that process alone is no remedy: cgroup v2 may kill the whole group, and batch systems fail the job.

## The design

The agent samples the headroom, shrinks the tier with `MADV_REMOVE`, and then ends the optional processes
(`policy/scheduler/memory_pressure.py`). It keeps the recent minimum, since a loop's peak returns, and extrapolates a decline.

Options that were not built:

- **Kernel notifications.** v1's thresholds need write access to the cgroup, and count the page cache. Pressure stall information
  and `memory.events` report a reclaim that has already failed.
- **A reclaimable tier.** Shared memory cannot be reclaimed without swap, and `MADV_FREE` is for private memory. A file on the
  scratch disk would be written back continuously.
- **A smaller fixed tier** slows every run for the few that need the memory.

Runs with an OOM kill, with a budget of 128 MiB:

| Analysis | Limit, MiB | 820a07a | With the monitor | 820a07a with 4 MiB and `--no-prefetch` |
| --- | --- | --- | --- | --- |
| `ecog_band_power`, steps of 0.7 s | 256, 230 | 0 of 12 | 0 of 12 | |
| | 220 | 3 of 3 | 0 of 3 | 0 of 3 |
| | 210 | 6 of 6 | 0 of 6 | |
| | 190 | 3 of 3 | 1 of 3 | 3 of 3 |
| Fills the cache, then allocates 150 MiB at once | 256 | 9 of 9 | 0 of 18 | |
| The same with 175 MiB, about 20 below what fits | 256 | 9 of 9 | 1 of 18 | |

The kill at 256 MiB did not recur on the small dataset, so the lower limits stand in for it. At 256 MiB, `ecog_band_power` shrank the
tier by 25 to 44 MiB, and stalled 0.11 s with and without the limit. cgroup v2 was tested only against files in its format.

**The remaining race.** NumPy touches huge pages at up to 8 GB/s, and the agent freed 1 to 1.4 GB/s, less when it was preempted. One
sample showed 119 MiB of headroom and the next, 14 ms later, 3 MiB. Only the kernel could block the analysis, and that needs write
access to the cgroup. Batches of 256 slots, which have short adjacent ranges, lost 3 of 12 runs with 175 MiB; the table has batches
of 2,048. That difference is within the noise. A sample takes about 0.25 ms of CPU time with its wake-up, every 16 ms with 130 MiB
of headroom and every 2 ms at the limit.

## A suspected regression of random reads

Two single comparisons had random reads in 256 MiB stall 7 to 9 times longer than at 820a07a. 26 comparisons with 890260b over the `wan` link (1 to 8 threads, reads of 4 KiB to 1 MiB, `pread`, `mmap`
and handles, budgets from 16 MiB to the default, up to 165 MiB held by the analysis) did not repeat that. The worst first run stalled 3.3 times longer, with a quarter of the traffic.

One build can differ tenfold from itself: 3,000 reads within 36 MiB of a larger file, with a 48 MiB budget, stalled 17.9 s and then 1.8 s. It depends on whether chance starts a stream that leaves the region.
The simulator, with eight seeds, shows the same without any memory pressure:

| | No prefetch | 820a07a | 890260b |
| --- | --- | --- | --- |
| Stall, s | 11.6 to 11.8 | 0.3 to 11.9 | 1.1 to 16.5 |
| Fetched, MiB | 35 to 36 | 36 to 1,705 | 50 to 148 |

So 820a07a bought its stalls with a fetch storm. The present thrashing ends: ten times as many reads fetch 50 to 157 MiB. In six other simulated cases the stalls were equal, or up to twice as long where
chunks are retained only after 64 reads. Nothing was changed.
