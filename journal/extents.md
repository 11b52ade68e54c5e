# The extent as the scheduler's unit

## The problem

On the real worker Pinch took 2.6 times the local time, and the agent used over half of the added CPU time. It ran about 60 µs of Python for each
64 KiB block: a dictionary entry, a pin, a plan entry and a heap item. In `unit_waveforms` it was saturated.

**The roofline.** TLS and hashes cost the agent about 1 s/GB on this machine. A total of 1.25 leaves one core of four for all of Pinch. `unit_waveforms` computes 0.5 ms for
each read of 46 kB on four cores, so one agent thread has 125 µs for a read, including the fetch of every second one.

**Conditions.** Runs are measured over the emulated `wan` link: `real` at scale 0.125, seed 3, 8 storage nodes on two CPUs, the worker on four. The machine had a load of 30 to 120,
and local times drifted by up to 3 times. **Each figure is one pass, with a sampling profiler in the agent except at the start. Other changes landed in between.** Trust counts, then CPU seconds, then stall.

## The design

- A chunk's state is a few 64-bit masks. Slots are a list in the order of the mask, so an extent's slots are a slice. Pin counts are bit planes.
- A plan's entry is a run of blocks with the position of its first. Plans index their entries by chunk. The scan for a block's next use has an expected length of at most the chunk's blocks.
- An eviction queue holds groups: a chunk's blocks that arrived within 256 blocks of each other, or whose next uses are that close. One entry for each chunk was not tried, since a hot block would refresh its cold neighbours.
- `Scheduler` is split by job: `DemandQueue`, `PlanTracker`, `Prefetcher`, `RetentionQueue` and `Cache`. `FetchLimit` owns `--max-fetch`.
- The tables take 56 bytes for a slot in a scan, but 1,000 with one block in each chunk. The budget now leaves that much.

The rewrite alone passed the Belady, storm and waste tests unchanged. On the recorded traces (simulated) it fetched 0.6% more and stalled 115.7 s instead of 110.9. One trace, which flips between 6 and 48 s with any change, made that difference.

## Result

| `real`, 13 runs | Slowdown; median | Local s | Stall s | Agent CPU s | Of it outside `unit_waveforms` | Median added CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| 70e357c | 2.63; 2.24 | 67 | 101 | 126 | Not separated | 9.6 |
| f83add2, the rewrite | 2.26; 2.04 | 102 | 99 | 142 | 73 | 11.1 |
| 6908950 | 2.16; 1.54 | 78 | 77 | 106 | 44 | 6.3 |

At 6908950 the eleven other runs took 1.40 times their local time (1.93 before), and stalled 13 s (44 before). **The targets of 1.25 and 2 s/GB are not reached.**
`unit_waveforms` is 70% of the added time. After three further changes, its first run took 4.6 and 4.7 (8.9 before), and its rerun 5.1 twice (4.4 before).

One pass each of `day` (1.50, with 11 s of stall) and of the short idioms (1.88, with 32 s) had no failure. Neither was paired with the old build.
`pool_of_pixel_patches` took 6.8, with 4.8 s of waits for the disk tier, whose cause was not examined.

Where the agent's main thread spends its CPU seconds, by the module that runs:

| | Eleven other runs: 11.4 GB, 38,000 reads | `unit_waveforms.first`: 1.4 GB, 39,600 reads |
| --- | --- | --- |
| TLS, sockets and hashes | 10.2 | 4.0 |
| Requests: routing, responses, hedging | 5.8 | 4.0 |
| Slot table and page allocation | 4.5 | 1.6 |
| Disk tier | 1.7 | 1.0 |
| Plans: entries, matches, windows | 3.6 | 3.3 |
| Cache: masks, eviction, demands | 4.5 | 4.7 |
| Predictors and trace | 3.5 | 3.7 |
| Event loop, imports, memory samples, the profiler | 4.3 | 2.1 |
| Total | 38.2 | 24.4 |

`perf` puts 75% of that run's agent in the interpreter and 8% in the kernel, with no garbage collection among the first 40 symbols. No Python function has over 10%.
It makes 23,000 fetches, 12,000 loads and 8,000 spills of under two blocks each. **Masks do nothing for such extents**, and a request costs as much as three or four blocks' bytes.

## Each change

| Change | Evidence |
| --- | --- |
| Hits of a scan are merged into reads of 1 MiB | Not separated from the mount's larger windows, which came at the same time. `register_movies`: 4,872 hits reach the predictors as 2,827 |
| A block that two adjacent reads share is not frequent; windows and victims end at multiples of 16 blocks; slots are allocated by first fit | Simulated, four unaligned scans: runs of adjacent slots had 1.0 to 1.3 blocks, and now 10 to 15 |
| A full disk tier keeps its content while replaced blocks are read as often as stored ones | `unit_waveforms.first`: 39,300 spills to 7,700, for the same fetches. `train_decoder`: 3,700 to 1,400 |
| A trusted window no longer counts the slots that spills keep free as spare | Simulated rerun of four passes: 9,600 blocks spilled to 3,056, and 9,600 loaded to 4,912. The window had grown until it held the whole memory tier |
| A thread that computes between bursts keeps its plan | Simulated: 42 scans started to 5. On a slow disk, 34,800 blocks fetched to 20,300. The first run on a fast disk stalled 1.2 s instead of 0.7 |
| A plan that is behind fetches instead of waiting for a slow disk, on a quiet cluster | Simulated at 125 MB/s: stall 8.2 s to 2.9, and 1.4 with the row above. With sleeps in the disk threads, `population_svd` stalled 2.1 s against 5.7, but `train_decoder` 8.8 against 3.7, nearly all of it unpredicted, at a load of over 100 |
| Long extents without a known use take unused disk slots | Simulated, three passes with a trace of one: 5,678 blocks fetched to 2,056 |
| A plan buffers from its window, and a young one only a few entries | `unit_waveforms.rerun`: 105,000 to 108,000 entries of single-thread replays to 62,000 |
| A forecast is relied on from an accuracy of 0.5 | `unit_waveforms.first`: 180 guessed scans to 17, and 2,100 blocks of theirs to 118 |
| A rerun's trace survives a partial match, and a window's margin ignores queueing | Together: the rerun fetched 1.32 GB instead of 1.99, and stalled 12 s instead of 24. Its wall time did not fall, on a busier machine |

## What failed, and wrong guesses

- **"A free list has no fragmentation problem."** It cannot fail an allocation, but after a few passes over the tier no two slots were adjacent, and every driver pays for each run.
- **Positional frames** (block i at offset i modulo 16) gave runs of 16 for aligned reads, but decayed as fast as first fit otherwise, and needed more code. The cause was not the allocator: shared boundary blocks had become frequent, and each kept a frame.
- **Dropping repeated hits from large batches** was meant for loops over cached data. In `unit_waveforms` it left gaps in the trace. It now needs three quarters of a batch to be repeats. Its gain was not separated.
- For half an hour, a change in the mount hid 28% of that run's reads in the page cache. That looked like a weakness of forecasts, and the figures of 6908950 include it.
- **One fetch process** for `unit_waveforms` moved 9 to 10 s out of the agent, and saved no time that the noise would show: 25 and 36 s against 35.
- The scheduler has 3,100 lines instead of 1,800, with the parts that others added. Masks are faster and longer than sets.
- **Leaving short extents in a buffered disk tier** to the readers (bb11f0c, reverted) removed the loads and over a third of the spills. `pair_correlations` cost the agent and the mount 7.6 and 7.3 s
  instead of 9.5 and 7.5. But a pin does not protect a disk slot, so a window could lose its blocks.

## Untried

[small-transfers.md](small-transfers.md) has the results of the ideas that were listed here, and the remaining ones.
