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
