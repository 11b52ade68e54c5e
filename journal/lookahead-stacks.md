# Lookahead from the stacks of CPython

## The problem

A scan for containers took 0.1 to 0.35 CPU s, and a pattern needed four to eight consecutive values with a step each. Short-lived lists were gone
before a scan reached them. Ascending values that join, skipped values and hidden steps often never matched. Failed searches took 1 to 4 CPU s in a run of 2 s.

The floor is two steps for indexes of rows, three for a fitted map, and one for a restart. A check must read about 100 words of the stacks.

## The design

**An iterator states the sequence and the index.** The reader waits a round trip for its miss, so its frames are stable meanwhile. The main thread's state is found
in the interpreter's static data by the three consecutive fields of its data stack, and the other threads by their links. No offset of a version is stored.
A probe found the loops under 3.11.7, 3.12.1 and 3.13.0, and nothing under 3.10.13, which has no data stack. Other interpreters and languages keep the scans.

| Operation, on a busy machine | CPU ms |
| --- | --- |
| Finding the main stack, once for a process | 2 to 12 |
| Reading the loops' indexes | 1.0 to 1.2 |
| The 200 to 400 reachable objects, and their containers; the largest with pandas, h5py and SciPy | 4 to 11 |
| A scan for containers | 100 to 350 |

A whole pass over the reachable objects took 10 to 220 ms in the benchmarks, since it also decodes names, pairs and the files' tables.

## Result

One pass each on a quiet 32-core machine over emulated `wan`, with `--short --seed 7` and three suites at once. Both builds are one tree, and "before" has c8d7889's
`worker/lookahead`. A time limit cut the first passes to 18 of `unseen` and 17 of `workflows`, so the sums are over those. `isolation_distances` did not run.
Both suites were tuned on. The last changes (the claim of a task's plan, cheaper checks of names) came after this pass.

| Before, after | Median slowdown | Stall s | Prediction CPU s |
| --- | --- | --- | --- |
| `unseen` | 2.10, 2.08 | 30.7, 27.3 | 31.0, 28.9; without `segment_sampled_frames` 26.5, 18.4 |
| `workflows` | 1.67, 1.57 | 16.5, 12.2 | 22.3, 13.3 |
| `train_decoder` | 1.36, 1.45 | 1.0, 0.9 | 1.3, 1.0 |
| `pair_correlations` | 1.86, 1.75 | 2.0, 1.6 | 1.3, 0.7 |
| `unit_waveforms` | **3.57, 4.29** | 7.7, 9.2 | 2.7, 4.9 |

**The median of `unseen` did not move.** Most of its runs have no sequence to find, or had found it within 0.3 s, and wait for late guesses, for the launch and for hits.
`segment_sampled_frames` took 10.5 CPU s instead of 4.5, and `unit_waveforms` waited longer for the plans of pending tasks. The last changes cured the second, and part of the first.

Each change by itself, in single runs over emulated `wan` at a load of 30 to 85:

| Change | Run | Before, after |
| --- | --- | --- |
| Loops and reachable objects | `sparse_rows_by_cell_type` | Stall 4.5, 1.6 s; CPU 4.6, 1.9 s |
| | The unit tests' loops | Mostly 4, 3 misses; sparse matrix 45, 14; directories 63, 34 |
| Ranges as sequences | `interleaved_tiff_planes` | 822, 381 MB fetched |
| A sequence that continues in another file is one of records | `annotated_song_segments` | Stall 0.9, 0.2 s; 264, 163 MB |
| Whole files where each is read at another position | `mne_resting_spectra` | Stall 1.3, 0.6 s; 130, 246 MB |
| A median slope, and stops in the unit of the starts | `sleep_state_coupling` | 25, 13 waits for absent blocks |
| A series of all similar files of a directory | `kspace_slice_dataset` | 22, 15 unpredicted waits |
| The typical length of a step, not the longest | `unit_waveforms` | Extents of 94, 53 to 61 kB, for reads of 46 kB |
| A reader claims its task's plan, and a pending cursor lives longer | `unit_waveforms`, against c8d7889's lookahead | Stall 9.4, 3.0 s; unpredicted waits 131, 32; CPU 3.4, 2.4 s; 2.8, 2.1 GB |
| Eight parts of a path instead of four | A pool that draws Zarr's chunk files with replacement | 1,035, 19 waits for absent blocks |
| Cheaper checks of names | `segment_sampled_frames` | CPU 9.2, 6.2 s; it was 3.3 to 4.0 with c8d7889 |
| Rows of a matrix as one sequence | `pair_correlations` | 88, 53 unpredicted waits |
| Scans get credit for 0.15 s of failure instead of 1 s | `clips_drawn_in_loop` (no sequence) | CPU 2.1, 1.05 s |

The target of 2 ms for an unpredictable read is missed in short runs: 1.05 s are 2.1 ms for each of 500 reads, but 10 ms for each of the 104 that missed. The imports are 0.2 s of it.

## Ablation

| Mechanism | Verdict |
| --- | --- |
| `match_rows`, tentative cursors, patterns of every second or third step | Deleted. Loops cover them under CPython 3.11 and later |
| The sequences of other spaces' cursors, the realignment of tables, the cache of rejected containers | Deleted, with no more misses in the unit tests' loops |
| The wide pass | Now the end of the last pass |
| `SeriesSpace` | Kept: `kspace_slice_dataset` is followed in it |
| `match_members`, the order of chunks in `policy/inference` | Kept, and not ablated: no iterator describes their orders |
| The agent's sweep of a directory | Kept: without it, `segment_sampled_frames` stalled 18 s instead of 12 |

The package grew from 5,069 to about 5,750 lines. Dropping the scan for containers would save about 60, and lose lists under Python 3.10.

## Failures and wrong guesses

- The stacks were expected to move the median. They shorten only the runs that have a sequence, and those by one to five misses for each loop.
- Half of all pointers passed the test for a type, since any word with bit 31 set looked like a metatype's flags. Decoding such garbage took 6 CPU s in `unit_waveforms`,
  and one bogus iterator had a size of gigabytes, which hung a test once.
- A library's record of its earlier reads matches perfectly. Such results reset the budget, until a result counted only once it had forecast a step.
- A restart on one column of a matrix of pairs displaced the cursor of the other column at every step.
- Preferring a pool's list of batches to the sequence of which they are slices cost `train_decoder` a miss for each batch.
- Attaching the indexes to each read cost more than attaching them to the checked steps, and needed the same tolerance of outliers.
- The cursor of a pending task was abandoned by the age of the step that it borrows, often just before its reader began. A longer lead made that worse.
- The read of a `.npy` header created the space of the whole file under the array's key, so every extent was 128 bytes early, and rows had no known length.
- For rows of a few hundred bytes, the mount reads aligned windows of 32 KiB, which start up to 28 KiB before the row. Those steps matched no map.
- A slow check reads the index too late, which makes the next check fail too. Lists of paths are the slow case.
- Without stacks, the unit test of ranks in one directory after another has 118 misses instead of 63. Its evidence is marginal, and the cause was not found.
- `channel_file_ripples` is now matched, but gains little: the mount's readahead makes its steps four times as long as its windows.

## Untried, in order of expected gain

1. After two restarts on subsets of one column, as with `groupby` or folds, forecast the whole column without an order. `trials_by_condition` pays a miss for each of 72 groups.
2. Split the steps of a Zarr array where the loop's index changes. In `atlas_region_intensities`, boxes that touch become one step, and the match takes 25 of 60 boxes.
3. Tasks that are a path and a range of frames (`template_from_random_splits`, `correlation_image_windows`). Their searches still take 2.6 to 3.5 CPU s.
4. Load the next batch of an HDF5 group's members while the last is being read. `shuffled_hdf5_groups` still stalls 3.5 s.
5. Restart the cursors of a loop's other arrays together with the first, which saves a miss for each array.
6. Match a row's index at the first miss.
