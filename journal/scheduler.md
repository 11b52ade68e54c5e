# The scheduler

**Problem.** Prefetch and eviction compete for the same slots. With a working set larger than the budget, unpaced
replay evicts its own prefetches, and every block is then fetched twice.

## Predictors propose, plans follow

Giving each predictor its own pacing, scoring and expiry would repeat the hard part seven times. A predictor instead
yields a sequence of extents, and one mechanism follows it: a pinned contiguous window, a credit that confirmations
raise and passed entries lower, and next-use positions for eviction. Because the window is contiguous and pinned, "never
evict a block that is needed sooner" holds without comparing anything.

Simulated on `wan`: a recorded sequence of scattered reads at 100 MB/s. Bytes are relative to Belady with the whole budget.

| Budget | Working set, times the budget | Passes | Compute s | Bytes | Unused | Stall s | Unpaced replay: bytes | Stall s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 MiB | 2 | 3 | 0.3 | 1.31 | 0.0% | 0.17 | 3.00 | 2.1 |
| 4 MiB | 2 | 8 | 0.7 | 1.50 | 0.0% | 0.37 | 3.54 | 5.5 |
| 4 MiB | 10 | 3 | 1.3 | 1.07 | 0.0% | 0.65 | 2.14 | 10.2 |
| 4 MiB | 50 | 2 | 4.2 | 1.01 | 0.0% | 2.04 | 2.02 | 34.1 |
| 48 MiB | 2 | 3 | 3.0 | 1.06 | 0.5% | 0.04 | 2.93 | 6.9 |
| 48 MiB | 2 | 8 | 8.1 | 1.20 | 0.2% | 0.04 | 3.47 | 18.5 |
| 48 MiB | 10 | 3 | 15.1 | 1.07 | 0.1% | 0.04 | 2.13 | 35.8 |
| 48 MiB | 50 | 2 | 50.3 | 1.01 | 0.0% | 0.04 | 2.02 | 120.2 |
| 128 MiB | 2 | 3 | 8.1 | 1.06 | 0.2% | 0.04 | 2.88 | 17.7 |
| 128 MiB | 2 | 8 | 21.5 | 1.08 | 0.1% | 0.04 | 3.34 | 45.5 |
| 128 MiB | 10 | 3 | 40.3 | 1.07 | 0.0% | 0.04 | 2.13 | 94.8 |
| 128 MiB | 50 | 2 | 134.2 | 1.01 | 0.0% | 0.04 | 2.02 | 320.0 |

At 4 MiB a quarter of the budget is metadata and the window is as large as the rest, which explains the two misses of
1.2. A plan looks ahead at most 8 times the capacity: reuse beyond that can save at most an eighth of the bytes.

## Two tiers

The tiers are exclusive; an inclusive cache would waste half of a 128 MiB budget. Victims are written ahead of need, so
no fetch waits for the disk. The disk tier uses `O_DIRECT`, since dirty pages would be a second memory tier inside the
worker's limit. Unpredicted blocks are under ARC rather than S3-FIFO, because a fixed small queue loses blocks that
are read exactly twice. On the Zipf analysis ARC still fetches 329 MiB against 308 for an LRU of the whole budget, which has
no metadata or reserves.

## What went wrong

| Symptom (simulated unless stated) | Cause | Change, and its gain alone |
| --- | --- | --- |
| `zarr3_lfp.parameter` stalled 2.27 s | An accurate replay plan that explained only part of the reads hid them from the other plans | A trusted plan hides reads only above 90% coverage: 0.23 s |
| `tiff_roi.readahead` stalled 16.4 s | The trace named one of each read's three blocks, and counted as covering it | A read is covered only if the plan names every uncached block: 0.11 s |
| Threaded Zarr reads stalled 2.26 s (2.49 s measured) | With 9 threads, passed entries waited 144 reads to expire and filled the window | Only entries ahead of the foremost reader count, and 6 reads a thread: 0.37 s |
| Zipf reads stalled 8.7 s with replay and 6.5 s without | Popular blocks confirm any alignment, so wrong plans became trusted and stopped spills | Cached blocks earn nothing for an untrusted plan, and weak alignments start untrusted: 6.5 s. Skipping the rest of the aligned read gained only 0.2 s |
| A hint plan buffered a million entries (seen in a profile) | Its lookahead followed its unlimited credit | Bounded by the slot count |
| Hits through a handle took 73 µs (measured, under load) | The agent could not consume the log, and the reader waited on the socket | Repeated reads are dropped from large batches: 8 to 13 µs on a quieter machine |
| Ending a plan paused the agent for 0.82 s at 800,000 slots, and a garbage collection for 0.13 s | Every block that the plan named was moved in the eviction order at once, and the heap held tuples | 4,096 blocks a step, and integers in the heap: the longest step is 0.10 s, for a window of 50,000 blocks |
| Dense reads fetched blocks twice | Prefetched blocks that were not read yet never went to disk | They take free disk slots: `si_waveforms_fork4` 6.8 to 6.1 s, `cell_cutouts` 14 to 9% unused |
| A second pass over 100 MiB under a 200 MiB budget fetched 25 MiB again (measured, loopback) | A replay of the run's own past claimed to know all reuse before it had looked far enough | It no longer stops spills: 165 MiB fetched to between 143 and 156, with half of the disk tier corrupted on purpose |

At 4 MiB, 1.2 times Belady is out of reach for 8 passes: with 47 of 64 blocks left for data, even Belady's own policy fetches 1.21.
