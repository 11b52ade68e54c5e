# Files and rows that are read in turn

**Problem.** Nineteen small first-run scripts, written without reference to the predictors, ran through the mount on the emulated
`wan` link. One took 42.7 s against 2.5 locally: it read six files in turn, 250 kB at a time. Recordings with a file or a row for
each channel are read like that, and neither mix had such a run. The sequential predictor took the other files' runs, which were
still growing, for examples of a run's final length, and so predicted nothing.

Simulated stall seconds on `wan`, for 2 to 5 s of computing, with reads split as Python's buffered files split them:

| Pattern | Before | Unfinished runs ignored, a predictor for many files, and a rule for tiles (77abba8) | One predictor for rounds (kept) |
| --- | --- | --- | --- |
| 2 files | 17.0 | 0.10 | 0.10 |
| 16 files, 3 MB each | 3.3 | 0.48 | 0.15 |
| 64 files | 77.1 | 0.84 | 0.16 |
| 256 files | 119.3 | 0.57 | 0.15 |
| 32 files, with gaps | 80.6 | 4.71 | 0.14 |
| 32 files, 100 random epochs | 65.5 | 7.89 | 2.18 |
| 64 equally spaced rows of one file | 9.0 | 6.31 | 0.17 |
| 40 chosen rows | 49.6 | 49.6 | 0.99 |
| 40 chosen rows, 80 random epochs | 60.2 | 60.2 | 2.77 |

A random epoch costs one round trip, which is its floor. The six files then took 3.4 s (measured, one run). The stall of the 64
recorded traces fell from 63.8 to 63.2 s.

The kept design looks for the lag at which the last visits repeat earlier ones with one shift. It needs one plan, whatever the
number of files. A plan for each file would exceed the scheduler's 32, and every read is matched against every plan.

What went wrong on the way:

- The shift of a scan is inexact, because buffering moves each offset by up to 8 KiB. The plan drifted, and kept matching while it
  missed (64 files: 4.6 s). Naming each block only once fixed that, but half-read blocks then went to disk (256 files: 4.9 s).
  Restarting a plan that misses after two rounds fixed both.
- Readahead in each of 16 files, beside the rounds, fetched 2.6 times the bytes. It is now divided among the files, and cancelled.
- Between equally spaced rows, any lag repeats. The predictor locked onto rounds of 10 and 13 of 64 rows. Equal steps must now
  also begin together.
- Intervals between trials that were similar by chance passed for a scan. A scan with gaps now needs four similar shifts, or two
  equal ones.
- Page faults give offsets only to the page. A margin of two pages, a wider tolerance and the two rules above took the recorded
  faults of 64 rows from 4.1 to 1.8 s and from 3.1 to 1.9 s. Those of chosen rows did not gain much (4.4 to 3.5, 2.2 to 2.5): pages
  that the kernel still has leave gaps in the rounds.
- A history for each file, for thread pools over sharded Zarr, gained nothing (17.2 to 18.8 s) and was removed.

## Found with the same scripts

| Change | Gain by itself, simulated |
| --- | --- |
| A loop over files has a plan for each directory, and prefers the last file of its own kind | Pairs of image and mask: 3.4 to 0.08 s |
| A request of 1 MiB at the start of a file of up to 8 MiB predicts the whole file, also as a template for the next | Slabs of a Zarr volume, read by threads: 2.1 to 1.1 s |
| A stream or a fill earns no credit for reads that a proven exact plan explains | Time series of voxels: 3.8 to 2.2 times the bytes read. `nwb_metadata`: 18.7 to 7.2 times Belady's |

Applying the last rule to every exact plan, proven or not, cut more bytes but added 1.4 s of stall over the 64 traces.

## Rows that advance by less than a block

**Problem.** Windows of 10,000 samples from 384 mapped rows took 6.4 s against 0.6 locally, with 3.2 s of stall. A log of the reads showed why. A round advances each row by 20 kB, so only the 30% of the rows
that reach a new block cause a read, and each round has another subset. No lag repeats. A stride over all rows had an accuracy of 0.25, and was restarted in every round.

**The floor** is one round trip for each row whose start nothing predicts, and then no wait: a row's next block is known a whole period before its read.

**The design** (`predictors/interleave.py`) is readahead for each row, with one plan for all. A table finds the run that a read continues by its last block. The read appends that run's next blocks to a queue,
and the plan follows the queue. The order of the reads thus gives the order of the prefetches, whatever the spacing, the files or the order of the rows.
It starts at a miss, once four fifths of the last reads have resumed runs after similar periods. Dense random reads also resume runs, but of any age.

| Simulated stall seconds, quiet `wan`, about 1 s of computing | 30 MiB of memory: before | After | 128 MiB: before | After |
| --- | --- | --- | --- | --- |
| 384 mapped rows, 20 kB a round | 42.0 | 0.75 | 24.9 | 0.60 |
| 64 rows | 10.2 | 0.57 | 9.0 | 0.57 |
| 16 rows | 1.09 | 0.29 | 0.92 | 0.30 |
| 1,024 rows, 8 kB | 52.6 | 8.1 | 62.9 | 1.85 |
| 100 chosen rows, 45 kB (floor 2.0) | 64.1 | 2.02 | 19.5 | 1.96 |
| 100 chosen rows, 100 kB | 24.7 | 2.13 | 31.4 | 2.12 |
| 64 files in a new order each round (floor 1.3) | 29.3 | 4.1 | 19.7 | 1.32 |
| 40 files, reads of 80 to 320 kB | 4.6 | 2.4 | 2.1 | 0.68 |

Four other cases, which a shift already covered, are unchanged, and so are the 43 patterns and the 64 traces. The cases were written for this predictor, and its depth was tuned on them.
Measured over emulated `wan` at a load of 60 to 70, the 384 rows take 3.6 to 4.6 s in four runs, with 0.8 to 1.7 s of stall, and fetch 450 to 480 MiB instead of 620. "Before" is one run. Most of the rest is 7,300 faults.

- **A queue of two round trips exceeded a small memory tier,** and displaced the blocks that were half read: 5.3 times the bytes for the shuffled files. It now takes at most half of the slots: 1.8 times.
- **A depth of the last step missed a whole round** when a step of one block was followed by one of two (4.5 s instead of 2.1). The step now falls only by halves.
- **Sorted, dense passes can start it,** since their periods are similar. It then wastes about 250 blocks, and its source loses its credit.
- With a small memory tier, the half-read blocks still go to disk, and plans for single files compete with it.
