# Competing plans, and the first reads of a run

## The problem

A third to a half of the small worker's stall was for blocks that some plan had named: late, or not requested. A log of each read with every plan's credit, pins and accuracy,
and of the free slots at each miss, showed that the plan which explained the reads often had credit, but no slots or no link.

**The floor** is one round trip for each read that nothing can name, and the transfer time of a burst. On `wan`, 1 MiB on warm connections takes 25 to 30 ms.

Measured figures are over the emulated `wan` link, with 8 storage nodes and 5 worker CPUs, at a load of 25 to 75 on 32 vCPUs. `day` has scale 0.125 and seed 7. Single runs differ by a fifth or more.
Simulations have a quiet cluster, 415 memory slots and no lookahead. They use `benchmarks.patterns`, `benchmarks.simulate`'s traces, and *recordings* of the first runs of `day` and `unseen`, each cut to 3,000 or 4,000 reads.
The logs of 10 runs of `workflows` were read too, and one rule was designed on `isolation_distances`.

## Result

The day's 24 runs, in three alternating passes at a load of 58 to 75. "Before" is e5e3390. "After" is da647cf3, **which also has changes to lookahead, the scheduler and the mount.**

| | Stall s | Unpredicted | Not requested | Late | Manifest | Launch and exit | Wall s | GB fetched |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10.0, 8.9, 9.2 | 3.5 to 4.2 | 1.1 to 1.3 | 3.5 to 4.2 | 0.35 | 6.5 to 7.5 | 75.7, 64.1, 66.2 | 1.9 to 2.0 |
| After | 7.0, 6.6, 6.4 | 2.6 to 3.0 | 1.0 to 1.4 | 2.4 to 2.7 | 0.01 | 6.8 to 8.4 | 75.5, 66.8, 61.6 | 2.1 |

**The wall times do not resolve the gain,** since the residual varied from 6 to 18 s. Most of the gain in stall is the padding's, which a full-size version already had.
`unseen` was not timed again as a whole. In one pass between the changes, `segment_sampled_frames` stalled 12.6 s instead of 9.9, for 1.2 GB instead of 0.8. Lookahead's blocks were hardly used in it, and the cause is unknown.

## Each change

| Cause | Change | Gain by itself |
| --- | --- | --- |
| Padding was a thousandth of the version: 128 KiB a connection at 2.5 GB. The first reads of 1 MiB took 70 ms | A hundredth on a quiet cluster (01d3225a) | Five first runs stall 1.62 and 1.82 s instead of 2.30 and 2.35. **A version of 20 GB on 16 nodes had all the padding already** |
| A guess that the reader had left kept 340 of 415 slots for eight more reads, and each of those missed | A plan that is behind shortens larger windows that do not hold its read, to an equal share (5205e22b) | Recordings: 52.6 to 44.2 s (simulated) |
| A scan confirms every entry of a sparser trace, so a wrong trace stayed trusted and filled the tier | A trace loses 30% of its credit for each fetched read that it lacks (5620c7bd) | See below. It replaces two rules against partial plans |
| A stream with an accuracy of 0.07 filled the link beside a forecast with 0.16 | A wide guess loses its credit while a more accurate plan has explained 16 reads in a row (5620c7bd) | With an earlier form of the rule, 35 passes of `isolation_distances` fetch 2.0 GB instead of 2.8, and take 21 s instead of 27. It replaces two rules against wide guesses |
| tifffile reads an entry of the cached page directory between two frames, which hid their stride | Strides are also sought among the fetched visits alone (5620c7bd) | `interleaved_tiff_planes`: 840 to 379 MB (simulated) |
| Reads that alternate between two arrays of one file counted as scattered | A read is near if one of its stream's last three is (5620c7bd) | `sparse_rows_by_cell_type`: 20.8 to 16.2 s (simulated) |
| The first small file waited for its manifest page | Those pages are preloaded on a quiet cluster (bbef2430) | 22 to 44 ms in two thirds of `day`'s runs |
| A reader that overlaps its misses confirmed a stream before any block had arrived | Beyond 8 overlapping misses, wide plans pause and new ones get no credit (4ae5aaa1) | Two Parquet columns: 103 to 117 MiB for 70 before, 89 to 105 after. It took 1.0 to 1.3 times as long as without prefetch |
| In a pool, the entries that a reader had skipped waited for 6 matches of each thread, and filled its plan's share | They expire at a miss if one reader has made the last 3 matches (b4b6f608) | `template_from_random_splits`, not requested: 3.8 and 0.8 s before, 0.8 and 0.5 after |
| Data after a header was a second miss | The first miss in a kind of directory also fetches the file's first MiB, on a quiet cluster (673e1fdf) | Recordings: 2% of the geometric mean (simulated) |

## Wrong traces

221 simulated pairs of a run and the trace of another analysis of the same files. In half of them the trace claims to be of the same command.

| | Over 1.1 times the time | Worst | Over 1.2 times the bytes | Added stall, of 525 s |
| --- | --- | --- | --- | --- |
| Before | 18 | 1.71 | 29 | 19.8 s |
| After | 6 | 1.29 | 15 | 3.3 s |

**The target of 1.1 is still missed** where the wrong trace is a scan that contains the run's reads. It then acts as a stream, and no read refutes it. No real run was timed with a wrong trace.

## What failed, and wrong guesses

These were prototypes behind environment variables, and were not committed.

| Attempt | Result |
| --- | --- |
| 42 or 64 blocks of padding instead of 18, in steps or pipelined | Five runs: 1.49 to 1.99 s of stall, against 1.62 and 1.82, for 11 to 27 MB more a run |
| Shortening windows instead of reserving slots for several readers | 14 to 29% of the reads of reruns with 4 to 64 readers waited, instead of under 2% (simulated) |
| Larger first windows, and faster growth, on a quiet cluster | 1 to 2% of the simulated geometric mean, and no measured gain. With four times a scan's first window, `channel_file_ripples` stalled 5.7 s instead of 3.9 (simulated) |
| Each miss adds a quarter of the price to the allowance for waste, or pays the streams that named it | A tenth to a quarter less stall in sparse passes, for 40 to 50% more bytes (simulated) |
| Pausing a guess beside any plan with shorter steps, after 4 or 10 reads | A plan for one round over 24 files paused each file's scan: 3.2 to 4.2 s (simulated) |
| Freezing a stream's credit while misses overlap | 97 to 112 MiB. The stream started again whenever the misses had drained |

- **Wrong guess: windows open too slowly.** Most of the first half second was TCP's slow start, and most later misses were a lack of slots.
- **The simulator hides starvation** unless it has the small worker's 415 slots. Its results for sweeps are chaotic: unrelated changes moved `sparse_rows_by_cell_type` between 10 and 21 s.

## `isolation_distances` remains slow

It gathers 300 sorted rows at a time from a file of 1.5 times the budget. On demand, a third of its 93,000 rows would wait a round trip each: about 11 minutes (calculated).
A stream of the uncached part costs 78 MB a pass, which is what was measured: 18 blocks for each avoided miss, at a price of 150. So the traffic is bought, and is no cascade of evictions.
It is now 57 MB a pass, and the [price](rent-or-buy.md) ends it when the nodes become busy. At 0.6 s a pass, the whole run would still take 3 minutes. Only an exact forecast of the rows removes that.

## Scans by a pool

`whiten_probe` had become slower, and waited for late blocks. Alone it stalled 0.4 s, and after `unit_waveforms` on the same file 2.6 s. So the cause was a wrong trace. That trace has many sparse passes over the file.
A scan reads each of its entries sooner or later, and in a pool a trusted replay matches anywhere in its buffer. Three such plans had an accuracy of 1.0, and pinned 1,200 of 1,560 slots with blocks that were due much later.
They always counted as behind, so they also shortened the scan's window (5205e22b).

`python -m benchmarks.wrong_traces` now simulates 264 pairs of 12 workloads, four of them with pools, on a quiet cluster with 397 slots.

| | Over 1.1 times the time | Mean | Worst | Over 1.2 times the bytes | Mean | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| f591d698 | 35 | 1.088 | 7.89 | 22 | 1.103 | 6.84 |
| 443491d3 | 12 | 1.014 | 1.20 | 13 | 1.037 | 1.78 |

**Both targets are still missed,** and the changes were designed on these pairs. Seven of the twelve are short runs with a trace of the same command. The one that was examined lost 0.1 s at its start, while skipped entries held the slots.

| Change, in this order | Simulated stall of four readers, s |
| --- | --- |
| A replay's blocks that are read long before its window reaches them count as wasted | Scans of a file's quarters, with the trace of random reads: 2.15 to 0.10. With that of sparse passes: 3.01 to 0.09 |
| So does any read of which it expects less than half, also for a plan of one stream | A shared scan with a stride's trace: 2.58 to 1.03 (the second part, together with no share for plans without credit) |
| A proven scan cancels the run-length plans inside its window, and no new ones start there | A shared scan without a trace: 1.25 to 0.85 |
| Plans that have matched the same read count as one share, and those without credit as none | The same: 0.85 to 0.44. Three plans with the same blocks had 96 slots each, while 230 were unused |
| A plan shortens other windows only by what its share allows it to pin | Quarters with three strided passes: 0.93 to 0.53. Three similar pairs changed little |
| No alignment with another command's trace beside a proven scan | The same pair: 0.65 to 0.53. Another got worse, from 2.12 to 2.32 |
| No weak alignment for a read that was prefetched | Traces: 41.9 to 41.6 s. In the SQLite run of [rent-or-buy.md](rent-or-buy.md), such plans had pinned 100 of 755 slots |

The 43 patterns and the 64 traces (each cut to 2,500 reads) stall within 1% of before in total, on a quiet and on a busy cluster. Eight reruns with 4 and 16 readers stall 0.8 s instead of 0.7. **`nwb_lfp.parameter` stalls 0.69 s instead of 0.53,** and on a busy cluster `memmap_sync.base` 0.82 instead of 0.68.

Measured over emulated `wan` in three alternating passes, with seed 107 and scale 0.125. The worker, the link and 8 storage nodes shared 4 CPUs, at a load of 60 to 95, so the slowdowns are too high.
"After" is 443491d3, and "before" is that commit without these changes, the [rows in turn](interleave.md) and the repeated sweeps.

| | Slowdown: before | After | Stall s: before | After |
| --- | --- | --- | --- | --- |
| `whiten_probe`, after the next two | 2.68, 2.33, 2.32 | 2.16, 2.01, 2.06 | 3.2, 0.9, 1.2 | 0.8, 0.4, 0.6 |
| `detect_spikes` | 1.69, 1.69, 1.57 | 1.54, 1.58, 1.58 | 0.3 | 0.2 to 0.4 |
| `unit_waveforms` | 4.81, 4.67, 4.86 | 4.84, 4.58, 4.99 | 1.8, 1.8, 2.1 | 1.8, 2.0, 2.3 |
| `day`, all 24 runs | 1.58, 1.57, 1.57 | **1.63, 1.63, 1.72** | 5.8, 5.8, 6.0 | 5.8, 5.8, 5.9 |

**The day's mix was slower in each pass,** with equal stall and bytes, and 0.6 s more of the agent's CPU time. Three quarters of the difference were two runs of `cell_cutouts`. Three more passes of those alone
gave 1.52 for both builds, so it may be drift. No quiet machine has resolved that.

What remains of the scans is CPU time: 5 to 6 added seconds for 0.85 GB. `register_movies` stalled 0.8 s at this scale before and after, and its slowdown varied from 1.14 to 1.64 with the local time alone.
Its regression at scale 0.4 came from one pass each on two machines, and was not measured again.

- **Wrong guess: the share of a read that a trace names identifies a wrong one.** The passes together named nearly every block. Only their order was wrong.
- **Protecting proven windows from unproven plans** helped one of four pairs, and was dropped.
- `population_svd` is no plain scan here: `memcpy` copies each batch of 45 MB backwards, and four such bursts exceed the memory tier. Its plans restart at each batch.
- Files whose names are hashes were each a new kind, so each started a loop's plans. New kinds now share their tokens: 1.20 to 0.76 CPU seconds for 3,000 simulated reads.

## Untried, in order

1. Give slots to the plan whose next entry is due first. That would replace the shares, the pauses and the shortening.
2. Expire a replay's skipped entries at a miss, instead of 16 reads later.
3. Read the length of a large `read` from `/proc/PID/syscall`, instead of guessing it from its first MiB.
4. Let a replica's queue count its padding. A first read can wait a round trip behind it.
5. Limit the credit of a trace whose accuracy is below a half to that of a stream.
