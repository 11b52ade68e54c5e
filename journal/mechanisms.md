# Five mechanisms and one arbiter

**Problem.** Fifteen predictors wrote credit and cancelled each other's plans by name. Replay kept one position for all
readers, so an exact rerun with 4 DataLoader workers waited on 30% of its reads. Commit 1be5dff replaces them with predictors
that only propose, and one arbiter. "Before" below is its parent.

## What each mechanism gains

Simulated stall seconds on `wan` with 128 MiB, before the changes under "Reruns": `python -m benchmarks.simulate --predictors ...`
(64 recorded traces, 495 s of compute) and `python -m benchmarks.patterns --predictors ...` (43 synthetic first runs).

| | Traces: alone | Traces: all but this | Patterns: alone | Patterns: all but this |
| --- | --- | --- | --- | --- |
| replay | 589 | 83.4 | 1,001 | 167.9 |
| run-length | 310 | 289.5 | 1,011 | 220.5 |
| shift | 664 | 62.9 | 372 | 556.9 |
| density | 599 | 94.8 | 729 | 253.6 |

Together they stall 59.8 s on the traces and 167.0 s on the patterns. The fifteen stalled 62.7 s and 167.3 s, and demand alone
stalls 1,094 s on the traces. The largest losses are `alf_psth.base` (0.22 to 0.35 s, beside 3.2 s of compute), `si_waveforms.base`
(4.67 to 5.21 s, beside 34 s), the random walk (2.93 to 3.27 s) and the shuffle buffer (0.32 to 0.48 s).

These traces have no file content and no process memory, so they cannot measure lookahead. In real first runs its blocks were
1,621 of 1,750 MiB fetched by `torch_hdf5`, 244 of 255 by `nibabel_fmri`, and 355 of 530 by `opencv_video`.

## Real libraries

Measured over the emulated `wan` link at 1be5dff with `python -m benchmarks.library_suite`, one pass on a host with a load
average of 8 to 44 on 32 cores. Stall counts the time in which any reader waits.

| Workload | Stall s: first, rerun, new subject | Rerun: reads that wait | First run: unused prefetch |
| --- | --- | --- | --- |
| `duckdb_parquet` | 6.3, 4.0, 6.0 | 56% | 28% |
| `mne_epochs` | 6.9, 0.2, 3.6 | 0.5% | 34% |
| `nibabel_fmri` | 0.6, 0.4, 0.4 | 0.2% | 5% |
| `opencv_video` | 1.6, 0.6, 0.8 | 0% | 14% |
| `pillow_behavior` | 0.5, 0.0, 1.8 | 0% | 7% |
| `snakemake_tiff` | 3.7, 2.7, 4.9 | 0.6% | 22% |
| `spikeinterface_analyzer` | 1.1, 0.1, 1.0 | 0% | 7% |
| `tifffile_histology` | 2.1, 0.0, 2.1 | 0% | 60% |
| `torch_hdf5` | 2.9, 1.9, 3.9 | 1.5% | 3% |

DuckDB reads with up to 128 threads, faster than the link delivers, so many of its reads wait for a block that is already on
its way. There, only fewer wasted bytes help.

## Reruns

Simulated on the reads of those runs, started in their recorded order.

| Change | Rerun | Stall s | Misses | Unused MiB |
| --- | --- | --- | --- | --- |
| No guesses beside a proven trace while over 4 misses overlap | `duckdb_parquet` | 3.43 to 3.03 | 960 to 761 | 402 to 196 |
| A sixth of the slots is kept for small windows once two streams have read | `snakemake_tiff` | 1.49 to 1.20 | 129 to 104 | 97 to 88 |

Both rows were measured with both changes; the second has no effect with as many streams as DuckDB has. Readers that overtook
the replay window made it look unreliable, so run-length and density spent the link on guesses. In Snakemake, one plan had pinned
1,690 of 1,825 slots for jobs that had not started, and the job that ran ahead missed on every page.

`python -m benchmarks.readers` now gives at most 1.0% of reads waiting with 2 to 64 readers, except 3.5% for 64 readers that
take batches from a queue, at 1.08 to 1.20 times Belady's bytes.

## Random reads on a short link

3,000 random reads of 1,000 small files took 1.3 to 1.5 times as long as with `--no-prefetch` over loopback, with or without
lookahead. They aligned with the run's own trace by chance. The arbiter now rejects an alignment of fewer than three agreeing
reads while searches do not repay their time. Simulated at 0.5 ms, CPU time fell from 1.11 to 0.52 s (demand alone: 0.27 s), and
fetched blocks from 3,017 to 1,980 (1,917). Over loopback, the medians of three runs are now 2.64 s against 2.47 s.

## The mixes, and one regression

Measured over the emulated `wan` link, before and after all these changes, both builds at once on a shared host. The layout mix's
total went from 2.13 to 2.10 times local. Six runs are at most 5% slower. `trial_groups` went from 5.6 to 7.2 s: it fetches 475 MB
instead of 800, and stalls 3.7 s instead of 2.4. An earlier pass agreed. The suspected cause, not confirmed, is the low price that
density gives a miss of one page, which keeps 200 random reads of 4 KiB at 19 MiB.

## What failed

Simulated. The first run of `duckdb_parquet` stalls 4.99 s and wastes 716 MiB, most of it in the windows of plans that are
accurate until the readers leave them. None of these moved its stall by more than 0.15 s in the right direction:

| Option | Stall s |
| --- | --- |
| Only its own thread confirms a run-length plan | 5.40 |
| A smaller scan window while many readers wait | 4.98 |
| A guess skips the entries behind its foremost reader | 4.84 |
| While misses overlap: no prefetch for inaccurate plans; for untrusted plans; for wasteful sources | 5.03; 5.28; 4.99 |
| While misses overlap: credit grows by 0.5 or 0.2 for each block instead of 3 | 4.91 |

- Twice the reordering tolerance for a pool made DuckDB's rerun worse: 3.60 s against 3.43 s.
- Refunding the skipped blocks of a sparse second pass left `mne_epochs` at 15.4 s against 15.5 s, for 76 MiB more waste. Its
  conditions are disjoint random subsets, which only lookahead predicts.
- Choosing a run's length by the price of a miss instead of a quantile changed nothing in `tifffile_histology`.

## What lookahead does not replace

Index inference prefetched 781 of the 1,180 MiB of `spikeinterface_analyzer`, where the search in memory forecast nothing, and
lookahead needs its HDF5 and Zarr layouts. It and the table predictor also work where memory cannot be read. Both stay, so the
prediction code has not become smaller. Inference starts no search for a target whose last 32 visits had no miss; the CPU time
that this saves was not measured.

## The regression of `trial_groups`

It stalls 4.3 s with 394 misses, against 2.4 s with 96 at 585ef15, which fetched 784 MB instead of 491. Single runs on `wan`, with
one restriction of density removed: the lower price of page-sized reads, 4.0 s; the backoff of searches, 4.0 s; ignoring misses inside a
run, 3.6 s; no streams for random readers, with the first, 3.7 s; all of them, 3.7 s. None is the cause, so none was kept.

## Whole chunks for a random reader of a small file

The scratch-disk fault test failed under load, with up to 705 MB fetched. The disk was not the cause. Density counted all past runs of a
chunk as future ones, although the cache held few chunks, and load raised the round trip's price. Expected runs are now bounded by a
chunk's time in the cache. Twelve loaded runs fetched 97 to 215 MiB, against 96 to 705 before. Several random readers are not covered.
