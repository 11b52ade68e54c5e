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

## Untried, in order

1. Give slots to the plan whose next entry is due first. That would replace the shares, the pauses and the shortening.
2. One scan plan for each run of blocks. A pool's file often has three or four with the same entries, and each takes a share.
3. Read the length of a large `read` from `/proc/PID/syscall`, instead of guessing it from its first MiB.
4. Let a replica's queue count its padding. A first read can wait a round trip behind it.
5. Limit the credit of a trace whose accuracy is below a half to that of a stream.
