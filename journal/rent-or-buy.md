# One price for bytes

## The problem

Where no sequence exists, each read costs a round trip: 20 ms on `wan`, in which the link could deliver 150 blocks. Two density predictors and three quotas each priced bytes in their own way.
A stream stopped at two reads a chunk, and the waste limit blocked its second pass over a file. The recorded traces stalled 106 s on an idle cluster.

**The floor.** A sweep with a gap of `g` blocks costs `g / 150` round trips a read if it is streamed. A file that fits costs twice its transfer time: once in misses, and once to fetch it.
Of a file that does not fit, at most the cache's share of the reads can hit.

Measured figures are single passes over the emulated `wan` link with 8 storage nodes and 4 worker CPUs, on a machine with a load of 25 to 150. Builds were not alternated three times.
Differences below a fifth are noise. "After" includes the new scheduler, disk tier and lookahead, so only the simulated figures isolate this work.

## The design

- **The price** (`predictors/price.py`) is the blocks that the link delivers in a round trip, at the rate that bursts have reached, divided by the overlapping misses. On a busy cluster it is at most a chunk,
  which is what a cache of whole chunks fetches, and 8 blocks for random reads of a page.
- **Reads pay it as rent** in their *space*: a large file, or a family of small files. The shape of the last 64 reads decides what it buys: the chunk of a burst, a stream ahead of a sweep at half the price,
  or a region that the reader crosses repeatedly. A region takes only slots that no plan has pinned, and is released when the reader leaves it.
- **The same price refunds skipped entries** of any plan that a reader follows, and counts towards the waste limit. So replay, a stride or a scan continues through a sparse pass. A busy cluster refunds only streams.

## Result

| Simulated stall seconds, and GB | Quiet: before | After | Busy: before | After |
| --- | --- | --- | --- | --- |
| 64 recorded traces | 106.4 (16.1) | 37.8 (24.9) | 110.9 (16.7) | 74.4 (16.9) |
| 43 patterns | 170.0 (12.2) | 163.2 (14.2) | 173.2 (12.1) | 175.4 (11.9) |

One trace, `si_waveforms_fork4.base`, is 39 s of the quiet gain, and all of the busy one. Most of the patterns' stall is in random reads of files that do not fit.

| Measured stall seconds | First figure, at 70e357c | 70e357c again | After |
| --- | --- | --- | --- |
| `noise_then_filter`: dense after sparse | 0.17 | 0.25 | 0.21 |
| `preview_then_mapped_scan`: the same | 0.30 | 0.37 | 0.46 |
| `detect_then_extract`: sparse after dense | 0.33 | 0.46 | 0.27 |
| `reject_then_average`: the same, without a list | 6.06 | 4.94 | 1.38 |
| `pool_of_pixel_patches` | 7.39 | 7.74 | 6.17 |
| `pool_of_trace_patches` | 14.07 | 13.63 | 10.93 |
| `unknowable_dense` | 3.13 | 3.20 | 2.18 |
| `clips_drawn_in_loop` | 3.78 | 4.70 | 3.43 |
| `unknowable_sparse` | 7.26 | 7.28 | 6.75 |

**The pools are still slow.** The agent is busy for 70 to 80% of their time, and their working sets exceed the memory tier of 26 MiB. In `pool_of_trace_patches`, each pass of 200 blocks also abandons a window of 300.
The last three read files of 123, 143 and 934 MB, of which about 105 MB can be retained. A file of 100 MiB stalls under 1 s for 300 random reads (simulated), against 6 s on demand.

Four readers of 4 KiB records in 768 MiB transferred 199 MiB against 94 on demand, on a quiet cluster: one fill of the cache. Two Parquet columns with dozens of outstanding reads transfer 101 MiB for 70, instead of 171.
That run still takes 1.2 times as long as with `--no-prefetch`, because the stream's first window is requested before the overlap shows.

## Each change (simulated)

| Change | Before | After |
| --- | --- | --- |
| Streams at half the price, with the waste limit unchanged: traces | 106 | 147 |
| Refunds, which count towards the waste limit | 147 | 44 |
| A file is streamed at once if the last of its kind paid for that, with searches beside wide plans: `zarr3_lfp.base` | 1.40 | 0.18 |
| A stream keeps fewer entries for reordered reads, and grows by 16 blocks a read: gaps of 32 blocks | 3.2 | 0.8 |
| The price uses the measured rate, and a stream's credit follows it: sparse passes on `narrow`, against 4.9 on demand | 6.0 | 4.9 |
| A sparse sweep of one directory buys the next directory at its first miss, and stops at its end: a frame sampler, with 14,224 blocks instead of 27,682 | 9.0 | 2.0 |
| No burst or sweep while reads are scattered: blocks for 200 random reads | 897 | 265 |
| A region's margins are fetched last: uniform reads of 150 MiB in a larger file | 9.5 | 7.2 |
| A proven plan cancels its source's debt: a scan after wasteful passes, on a busy cluster | 37.8 | about 6 |
| Only four matches in a row earn the price: bytes of random reads over demand's, in a cache of 16 MiB | 2.9 | 1.4 |

## What failed, and wrong guesses

- **A round trip for every named read** funded chance alignments with the run's own trace, which then fetched as much as a stream and avoided nothing.
- **Ending a strided plan where the last pass ended** saved no bytes, and cost misses (4.3 to 4.8 s).
- **A smaller reserve for blocks that are read twice** left uniform reads unchanged, and took Zipf rows from 30.5 to 37.0 s. The reserve was suspected of shrinking the region. The margins were the cause.
- **The simulator reproduced none of the three cases in which one plan starved another.** They were found by logging each plan's credit and pins at every miss of a real run.
  The replay of a sparse pass, or its stride, pinned the whole tier with entries that were right but far apart. A template of 390 visits kept skipped entries for 781 matches.
- Without refunds for lookahead, `unit_waveforms` stalled 60 s instead of 25, since half of its forecast blocks expire unread. The page cache served those reads, because the mount had reopened the file with it. That is fixed.

## Costs

- A quiet cluster sends 1.5 times the bytes for the traces, and up to 12 times for a sparse sweep that lookahead does not find.
- Zipf rows stall 30.3 s instead of 28.3, as on demand, and a shuffle buffer 1.3 s instead of 0.5.
- Four random readers of a file of three times the cache fetch 3.0 times demand's bytes on a quiet cluster, and stall 0.9 times as long.
- `segment_sampled_frames` of `unseen` still fetches 1.3 GB for 144 MB (2.5 GB before the directory sweep, with 26.9 s of stall instead of 11.7; one pass each).
  The directory sweep was designed on that run, so the run no longer shows whether prefetching generalizes.

## The price follows the nodes' load

The admission decided once whether the cluster was quiet. A run that started beside four others never spent bytes, and one that started alone spent them in a storm too.
The price now falls to a busy cluster's as the load in the nodes' responses rises from 0.4 to 0.8. A run that was admitted in a burst gets that price after 10 s, since the load lags behind a study's start.

**Wrong guess: a lower price is enough.** Sparse passes had earned ten times what they spent, and went on streaming from their savings: 29,000 blocks in three passes, before and after the load rose (simulated).
Savings now expire when the price reaches 0, and those passes fetch less than half. The two thresholds are not tuned, and no busy cluster was measured.

[Competing plans](competing-plans.md) has the later changes to the arbiter.

## Repeated sweeps refetched the whole file

Ten SQLite queries on a file of 56 MiB, with a budget of 64 MiB in memory, transferred 521 MiB. Each query is an ascending pass of 180 reads, and each pass was streamed. The file has 896 blocks and the tier 755,
so LRU always evicted what the next pass needed first. No region was bought, since 64 samples never show two crossings.

**The floor** for streaming a pass over `N` blocks with `C` slots and a window of `W` is `(N - C) * N / (N - W)`, if the victim is the block that was passed last. With 55 slots for recent reads and slack,
that is 170 MiB for the ten passes without a window, and 215 with one of a third of the cache. On demand, about 550 misses would wait 11 s (calculated).

A stream that starts inside the range that earlier streams have covered is now a *repeated sweep*. The blocks that it passes are the first victims of both tiers, newest first. Its window is at most a third of the cache,
and it continues into the next pass. The first pass stays LRU, so a file that fits still replaces old blocks.

| Change | SQLite, measured: MiB | Stall s | Simulated MiB: 57 MiB in 64 | 192 in 128 | The same with 30 in memory |
| --- | --- | --- | --- | --- | --- |
| Before | 521 | 2.3 | 327 | 1,900 | 1,298 |
| Passed blocks leave memory first, and the window is bounded | 216 | 1.55 | 79 | 1,129 | 1,318 |
| They leave the disk tier first too | 228 | 1.5 | | 1,129 | 1,043 |
| A window of a quarter instead (not kept) | 218 | 1.8 | 84 | 1,110 | 1,043 |
| The stream continues into the next pass | 188, 189, 214 | 1.4 | 80 | 1,126 | 1,036 |

- **Retaining a fixed part** was not built: it fetches `N - C + W` a pass, 1.6 times as much here (calculated).
- **A sweep counted as repeated after any earlier read beyond it,** such as that of a footer. Only streamed reads count now.
- **Costs.** `ascending passes`, whose gaps are near the price, stall 8.4 s instead of 9.7 for 65% more bytes. Passes over 400 MiB with 30 MiB in memory stall 10.3 s instead of 8.1 for 13% fewer bytes,
  and with 128 MiB 4.8 s instead of 7.3 (simulated, one seed).
- Repeated dense scans are still evicted by LRU, unless a trace guides the eviction.

## Untried, in order

1. Bound a strided plan's window by the length of the last pass, without ending the plan there.
2. Price lookahead's waste only by refunds, and delete `LinkEstimate.waste_discount`.
