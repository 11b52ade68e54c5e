# Passes over chunk grids and series

**Problem.** Seven first runs of [unseen-workloads.md](unseen-workloads.md) stalled 2 to 18 s. They are now the layout mix
(`python -m benchmarks.run --mix layout`). Most make one pass after another over a file or an array, each shifted from the last.

Measured through the mount over the emulated `wan` link, with 8 storage nodes, a 128 MiB budget and a 512 MiB cgroup, on six cores of
a busy machine. Old (the predictors of 1dfe637) and new (f9c8db5) alternated three times. Every run printed the local copy's digest.

| Run | Local s | Old: s | Stall | MB | New: s | Stall | MB |
|---|---|---|---|---|---|---|---|
| `sharded_channels` | 4.0 to 9.0 | 7.4 to 10.9 | 2.7 to 3.0 | 572 to 633 | 7.3 to 7.8 | 0.75 to 0.84 | 339 |
| `channel_epochs` | 1.4 to 1.7 | 10.0 to 10.4 | 6.6 to 6.7 | 682 to 692 | 4.5 to 5.0 | 1.6 to 1.7 | 509 |
| `nifti_slices` | 1.4 to 1.8 | 13.1 to 13.2 | 7.0 to 8.1 | 303 to 312 | 5.3 to 5.7 | 0.32 to 0.40 | 298 |
| `voxel_series` | 0.25 | 17.1 to 20.7 | 15.0 to 18.3 | 2,666 to 4,490 | 3.8 to 5.7 | 2.4 to 4.1 | 587 to 859 |
| `trial_groups` | 1.1 to 1.3 | 7.4 to 9.0 | 2.3 to 2.6 | 753 to 788 | 6.4 to 9.2 | 2.4 to 2.5 | 759 to 768 |
| `movie_regions.first` | 2.0 to 3.0 | 5.3 to 5.7 | 2.9 to 3.3 | 201 to 205 | 5.0 to 5.3 | 2.2 to 2.3 | 221 to 269 |
| `movie_regions.parameter` | 2.9 to 3.3 | 7.2 to 10.0 | 4.8 to 7.1 | 282 to 291 | 6.2 to 6.4 | 2.7 to 2.8 | 220 to 243 |

Without the other seed's trace, the last run took 5.1 to 5.4 s and 221 to 223 MB, in a later invocation. So a wrong trace costs up to 1.1 times the
bytes, and 1.2 times the time, which misses the target. One pass of the day's mix stalled 27.3 s before and 25.0 s after, of which
1.9 s are one outlier. In it, `ecog_band_power` went from 43 and 22% unused to 11 and 5%. Its first run stalled 0.11, 0.12 and 0.40 s against
0.23 to 0.27, and 0.55 s when other work delayed the inference process. `benchmarks.simulate` totals 62.3 s before and 62.2 after; the
40 older patterns 170.1 and 165.6 s.

## Design

- **One rule for chunks** (`inference/shifts.py`): the shift along one axis under which the last chunks have predecessors. It
  replaces the grid predictor's slabs. A model of outer and inner axes was considered, but needs a rule for where a pass ends, which
  thread pools blur. Shards and HDF5 get the rule in the inference process, which already maps reads to chunks.
- **A step that outlives its pass** (`predictors/lattice.py`). The interleave predictor should have covered slices, but it counts
  visits, and the page cache and a busy agent both omit some. A step fitted by regression does not depend on the count.

## Each change

Simulated stall seconds on recorded traces, with inference in the loop and up to ten concurrent misses. Each row was measured
when the change was made, on top of the earlier ones.

| Change | Before | After |
|---|---|---|
| Shifts in shards: `sharded_channels`; 8 chosen channels | 7.55; 2.52 | 0.81; 1.15 |
| Shifts in HDF5: `channel_epochs`; whole channels | 2.64; 4.29 | 0.27; 0.63 |
| Shifts in chunk files: tiles; random pixels; nested directories in column order | 2.13; 2.80; 3.11 | 0.16; 1.45; 0.09 |
| A step that outlives its pass: voxels; slices | 7.05; 8.73 | 1.39; 2.58 |
| Its plan continues into the next passes, and `stream` does not start beside it: slices | 2.58 | 0.39 |
| No realignment of a replay at reads that a proven pattern has prefetched, and the step is also learned from a finished pass: slices | 0.39, and 2.6 s of CPU | 0.13, and 0.9 s |
| Reads within the last blocks extend a visit: four rows of each volume | 0.91 | 0.38 |
| Cached entries that a pass skips cost no credit, and the window is that of the longest pass: a mapped region, slice by slice | 6.20 | 1.09 |
| A stride plan that names misses at an accuracy below 0.7 is replaced: page faults of adjacent slices | 537 misses | 15 absent reads |
| A read that overruns a shard's chunk does not count as a read of the next: `ecog_band_power` | 3,574 blocks | 2,946 |
| A shard's chunk is fetched with 4 KiB for that overrun: the same | 0.21 | 0.09 |
| Wasteful traces put replay plans on probation: another seed | 1.51 times the bytes without a trace | 1.14 |
| A proven pattern cancels `stream`: `channel_epochs` | 2,561 blocks | 2,261; no gain when measured |
| The first window of a loop over files is 64 blocks instead of 96: `nwb_psth`; `pynapple_psth` | 1.11; 1.83 times a chunk LRU | below 1.1; 1.75 |
| A wasteful `transfer` plan is cancelled: its prefetched blocks in `cell_cutouts.subject` (measured) | 189 to 894 | 126 to 333 |
| After wasteful streams, none starts below chunks that are dense too: 3,000 lookups of a hot and a random page in 166 MiB | 27.8, and 2,130 MiB | 25.2, and 1,324 MiB |
| The children of an HDF5 group's B-tree node are prefetched: `visititems` over 4,000 groups (measured, three times) | 1.83 to 1.90 | 0.91 to 1.07; no gain for `trial_groups` |

The leaves of an HDF5 chunk table are now requested together, after a table of 23,000 chunks took 1.9 s to load with 0.2 s of CPU.
That change was not timed by itself.

## What failed

- A sweep through 57% of the chunks confirmed itself: it hid the misses that start the search for an index, and `lfp_spectra` went from 14
  to 40% unused. The search now also runs while a shift is followed.
- Skipping shifts when a trace explained half of the reads also stopped them under the run's own trace. `channel_epochs` stalled 7.9 s,
  which the simulator did not show.
- Transferring another run's trace only to the first files of a kind saved CPU, but a plan that is never replaced keeps earning credit
  from popular chunks.
- Probation without an end added 0.3 s to `si_waveforms.parameter`, whose trace is wrong only at first.
- Three attempts to cut the 15 to 25% that shifts waste on random regions gained nothing: no score for reordered cells, stricter
  periods, and no repetition of a large box.
- Trying a loop's own offsets before `stream` added 0.16 s of stall, and saved no bytes.

## Open

- `channel_epochs` streams the whole file during its first channel, before its chunk table is loaded.
- One fault locates a voxel only to 32 KiB, so its pass fetches 1.5 blocks for each visit.
- `trial_groups` misses 100 scattered B-tree nodes, mostly before inference has started, and then streams the file twice.
- The lookups above still fetch 12 times the bytes of demand fetching, which stalls 37.9 s.
- `sizarr_noise` reads most of its 9 MB chunk files and `pynapple_psth` only five files. Both still exceed 1.1 times a chunk LRU's bytes.
