# Held-out idioms

There are two batches: `unseen`, and then [`workflows`](#the-second-batch-workflows).

## The first figure of `unseen`

A language model that had not read the predictors wrote 20 idioms after public projects (`benchmarks/unseen`). They took **2.79 times the local time, with a median of 2.17**, against a target of 1.3 to 1.5.
This is one pass of 4ff7053 on a quiet machine, over the emulated `wan` link, with an empty cache and no traces. 70e357c took 5.01 and 2.27, in a pass with 175 s of waits for a CPU.

    python -m benchmarks.main_job --suites unseen --short --seed 61

The batch read 3.8 GB and fetched 8.9 GB. Its local time was 45 s. The agent used 69 CPU s, and the prediction process 44. **It is no longer held out:** everything below was tuned on it.

| Idiom | 70e357c | First figure | Stall s | Cause, from a log of each read (seed 5) |
| --- | --- | --- | --- | --- |
| `segment_sampled_frames` | 33.5 | 17.35 | 24.7 | Each list of 16 ranks had a new offset among all files, so no map was known |
| `channel_file_ripples` | 4.64 | 5.13 | 4.9 | 24 files needed 24 cursors. Half of each file is read, so most steps join |
| `foreground_patch_sampler` | 3.47 | 3.24 | 3.9 | Each position is drawn just before its read |
| `fmri_condition_volumes` | 2.44 | 2.87 | 2.0 | 56 runs, each computed just before it: 45 misses |
| `spikeinterface_pulse_traces` | 1.73 | 2.82 | 2.4 | A condition keeps a third of a CSV file's rows. The deleted fitting had covered that |
| `sparse_rows_by_cell_type` | 25.9 | 2.70 | 4.0 | A chunk index was read leaf by leaf. An affine map drifted from the table of offsets: 24 s of stall with seed 5 |
| `interleaved_tiff_planes` | 11.6 | 2.63 | 1.3 | Strides, with no sequence |
| `template_from_random_splits` | 2.72 | 2.52 | 3.7 | Six tasks for each round, and three workers that start at once. Found after 2.1 s |
| `binned_movie_batches` | 2.18 | 2.42 | 1.4 | Nearly even strides; no sequence was found |
| `denoising_context_frames` | 2.35 | 2.22 | 0.6 | Found after 4 steps |
| `mne_lazy_epochs` | 2.67 | 2.12 | 1.4 | No sequence was found |
| `pose_tables_by_treatment` | 1.94 | 2.03 | 1.4 | The process parsed the loop's CSV files, so its first pass never ended. The names are a selection |
| `joblib_session_rasters` | 2.08 | 2.02 | 1.7 | Not examined |
| `parquet_synapse_queries` | 2.46 | 1.97 | 1.9 | Only short, false matches |
| `cross_validated_windows` | 2.04 | 1.83 | 1.2 | Found after 10 steps, and again for each fold |
| `pynwb_trial_frames` | 1.56 | 1.81 | 0.5 | Not examined |
| `xarray_lfp_alignment` | 1.44 | 1.67 | 0.7 | Not examined |
| `whitening_batches` | 1.83 | 1.62 | 0.8 | Strides, with no sequence |
| `compressed_chunk_windows` | 1.68 | 1.52 | 0.2 | Not examined |
| `dask_overlapping_blocks` | 1.14 | 1.37 | 0.5 | Not examined |

**The common stall of 1 to 2 s is mostly not the wait for a first match.** Where a sequence is found, that takes 4 to 10 steps, or 0.1 to 0.3 s, and ascending values take longest. A pass over containers takes 0.1 to 0.3 CPU s.
In the ordinary runs above, 7 to 28 waits were unpredicted. Another 27 to 88 were for blocks that a guess had requested too late, and up to 21 for blocks that it had named but not requested.

## The changes after `unseen`

These are **single runs** over the emulated link, with seed 5, 6 storage nodes and 5 worker CPUs, at a load of 40 to 150 on 32 cores. That load starves the prediction process, which has niceness 10.
Only differences of a factor of two mean much. No change was measured alone.

| Run | Stall s before | After | Changes that apply |
| --- | --- | --- | --- |
| `segment_sampled_frames` | 21.5 | 7.9, 8.9 | Ranks within a directory are a space. The agent's directory sweep (b7aae59) gave 9.4 in a run without any cursor, so most of the gain is that; lookahead took 1,097 MB to 700 |
| `sparse_rows_by_cell_type` | 24.1 | 5.0, 6.7 | Leaves are fetched together (first search at 0.4 s instead of 2.0). A table is sought at once, aligned anew, and shared. A map that is less exact than readahead is dropped |
| `pose_tables_by_treatment` | 1.87 | 0.64 | Text is parsed only for a search (3.5 to 0.7 CPU s). Selections |
| `spikeinterface_pulse_traces` | 0.81 | 0.58 | Selections. This seed did not show the regression |
| `channel_file_ripples` | 3.5 | 2.5 to 6.0 | **No gain.** Steps of several files work in a test, but here 70 values join into 20 steps, and no pattern matches |
| `widefield_response`, first and subject | 1.7 (first; quiet machine, seed 61) | 0.72, 1.08 | Indexes of rows match after two steps. Selections. A miss inside a step counts |

`widefield_response` still takes 1.65 and 2.0 times its local time on the loaded machine, against 1.3 and 2.0 at 70e357c on a quiet one.
Remembering the containers that hold no sequence took a pass from 0.26 to 0.20 CPU s in a process with 2,700 paths, and changed nothing in one with only pandas and h5py.

Of the earlier idioms, 22 ran afterwards, and the five most suspicious also ran with the previous commit. One had regressed (below). `tiff_pages_by_stimulus` had 23 and 30 unpredicted waits against 20,
`epochs_of_variable_length` 25 and 26 against 20, and `snippets_by_chunk` found no sequence in one run of two. Of the day's mix, only `widefield_response` ran.

## Failures and wrong guesses

- **Two steps are too few for records.** If the first two had one file, every position was fetched from every file, and `pool_per_epoch_hdf5` stalled 4.6 to 5.5 s instead of 1.4. Such a match is now discarded when the reader moves to a similar file (1.0 s).
- **Restarts failed for a reason that was sought elsewhere.** The throttle and the allocator were suspected. A restart compared its distances with those of the last cursor, which often had one step, and so none.
- A step's box as the union over its files was spoiled by each file's readahead. The first file now determines it.
- Deleting the grouping by a maximum length broke no test, but did not cure the sparse matrix by itself.
- Keying the arbiter's coverage by a family of files showed no gain under load, and was dropped.
- A guess that fetches the start of each step hid the loop: the agent counted only misses at a run's first read, and sent no reads for a whole file.
- The package grew from 4,788 to 5,069 lines, and searches that fail cost as much as before.

## The second batch: `workflows`

A language model wrote 20 more (`benchmarks/workflows`) before it had read the predictors, the worker or this journal. Each is a step of a public pipeline, with that step's computing, and its docstring names the project.
The model looked up excerpts of public code for about half of them (suite2p, ibl-neuropixel, MNE, fastMRI, the Natural Scenes Dataset, BIRDeep, WebDataset, PyNWB, CaImAn, DeepLabCut), and wrote the others from its knowledge of the projects.
They had run only on a local copy before this figure.

**One run did not end within the timeout of 90 s, so the total is at least 3.7. The other 19 took 1.91 times their local time. The median of all is 1.95.**
This is one pass of c8d7889's product on a machine that ran nothing else, over the emulated `wan` link, with an empty cache and no traces. That machine's virtual CPUs waited 220 s for the host, in 1,056 CPU s.
Five scripts took 3.0 to 4.6 s locally there, above the intended 1 to 3 s.

    python -m benchmarks.main_job --suites workflows --short --seed 62 --worker-cpus 16-31

| Workflow | Slowdown | Local s | GB read | GB fetched | Stall s | Unpredicted | Unrequested | Late | Residual s | Reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `isolation_distances` | over 30 | 3.0 | 0.20 | 9.73 | 84.3 | 16.3 | 21.4 | 40.5 | 2.6 | 300 sorted random rows of 384 bytes, from a mapped file of 192 MB, 310 times |
| `correlation_image_windows` | 3.96 | 1.5 | 0.30 | 0.30 | 4.0 | 2.5 | 0.1 | 1.3 | 0.1 | The page headers of 5 TIFF files, then overlapping page ranges in 2 processes |
| `sleep_state_coupling` | 3.02 | 2.5 | 0.42 | 0.78 | 3.5 | 0.7 | 1.4 | 1.3 | 1.2 | Mapped intervals of 0.6 to 3.5 MB, from a table, in 2 passes over each file |
| `compressed_bold_connectomes` | 2.76 | 1.7 | 0.16 | 0.16 | 0.3 | 0.1 | 0.1 | 0.1 | 2.4 | 12 whole gzip files, in small reads |
| `kmeans_frame_selection` | 2.54 | 1.3 | 0.14 | 0.34 | 1.4 | 0.5 | 0.2 | 0.6 | 0.4 | Every third HDF5 chunk, then 100 that the content selects |
| `mosaic_tile_stitching` | 2.51 | 1.0 | 0.15 | 0.20 | 0.4 | 0.2 | 0 | 0.3 | 0.9 | 120 TIFF files in raster order, which is not their names' order, twice |
| `atlas_region_intensities` | 2.49 | 2.1 | 0.17 | 0.36 | 2.8 | 0.8 | 1.4 | 0.2 | 0.1 | Boxes of a Zarr volume, from a list of slices |
| `matlab_place_fields` | 2.32 | 1.8 | 0.05 | 0.18 | 1.5 | 0.4 | 0.5 | 0.5 | 0.5 | The last third of 20 files |
| `kspace_slice_dataset` | 2.26 | 1.8 | 0.29 | 0.30 | 0.9 | 0.7 | 0.1 | 0.1 | 1.1 | The header of 26 HDF5 files, then shuffled slices |
| `partitioned_tracking_tables` | 2.08 | 1.4 | 0.05 | 0.17 | 1.1 | 0.1 | 0.7 | 0.3 | 0.1 | 3 of 9 columns of 44 Parquet files |
| `tar_shard_stream` | 1.81 | 2.0 | 0.06 | 0.07 | 0.4 | 0.3 | 0 | 0.1 | 1.0 | Shuffled tar files, in small reads |
| `annotated_song_segments` | 1.75 | 3.4 | 0.08 | 0.29 | 1.2 | 0.7 | 0.2 | 0.3 | 1.0 | Ascending segments of 22 WAV files, from a table |
| `morphology_features` | 1.72 | 4.6 | 0.06 | 0.12 | 0.4 | 0.3 | 0 | 0.1 | 2.6 | Half of 900 small text files, from a JSON list |
| `spikeinterface_preprocessing` | 1.57 | 2.8 | 0.20 | 0.23 | 0.5 | 0.2 | 0 | 0.3 | 0.8 | 20 random chunks, then a scan with margins |
| `roi_trace_extraction` | 1.53 | 2.1 | 0.58 | 0.58 | 0.3 | 0.1 | 0 | 0.2 | 0.5 | A scan of 4 files |
| `bad_channel_snippets` | 1.50 | 2.0 | 0.03 | 0.04 | 0.3 | 0.1 | 0 | 0.1 | 0.5 | 20 evenly spaced, mapped snippets |
| `xarray_band_contrasts` | 1.48 | 2.5 | 0.15 | 0.23 | 0.4 | 0.1 | 0 | 0.3 | 0.6 | Hyperslabs of 16 netCDF files |
| `stimulus_image_features` | 1.34 | 1.9 | 0.08 | 0.09 | 0.2 | 0.2 | 0 | 0 | 0.2 | Images by an index array |
| `pynwb_unit_histograms` | 1.23 | 3.3 | 0.18 | 0.19 | 0.4 | 0.2 | 0.1 | 0.1 | 0.2 | Half the rows of a ragged array, in 4 files |
| `mne_resting_spectra` | 1.21 | 4.1 | 0.05 | 0.09 | 1.3 | 0.6 | 0.4 | 0.3 | -0.7 | A minute of 28 files, with their 2 text files each |

| Seconds | Added | Launch | Exit | Unpredicted | Unrequested | Late | Disk | Residual | Agent's CPU | Prediction's CPU | Mount's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All 20 | 126.8 | 4.0 | 1.1 | 25.1 | 26.7 | 47.1 | 6.6 | 16.0 | 94.6 | 38.0 | 19.3 |
| Without `isolation_distances` | 39.8 | 3.8 | 1.1 | 8.8 | 5.3 | 6.6 | 0.6 | 13.4 | 31.9 | 25.7 | 13.4 |

The causes below are read from this account and from the scripts. No log of each read was taken.

- `isolation_distances` touches a file of 1.5 times the budget at random, so a third of its 93,000 row reads must miss in any cache of whole blocks without knowledge of the future. It fetched 49 times its distinct bytes, for 36 MB of rows.
- A third of the other runs' added time is residual: reads that hit. The mount used 3.7 CPU s for `compressed_bold_connectomes`, 1.7 for `tar_shard_stream` and 1.5 for `morphology_features`, which all read in pieces of about 8 kB.
- Five runs that read a part of each file fetched 2 to 3.6 times what they read, and still waited 1.1 to 2.8 s.

## Untried, in order of expected gain

1. A third held-out batch, once prediction has been tuned on `workflows`.
2. Ascending values that join or are skipped. Fix the map from the first and the last step, for each plausible pair of indexes, and test the steps between. Patterns need 4 to 8 consecutive values with a step each.
   That is the first match of `channel_file_ripples`, of the sparse matrix (30 values) and probably of `mne_lazy_epochs`.
3. Stream all files of a dense step together. 24 windows of a chunk each exceed the memory tier.
4. Short-lived lists. The first match is luck when a list lives for less than a pass. Search first in the segments whose containers changed between passes, and follow the variable that points to the list.
5. The next inner sequence of `x[labels == value]`, from the next value of the outer loop: one miss for each of 160 units in `few_spikes_per_unit`.
6. Stop searching while a stride explains the steps. The strided idioms spend 1.0 to 1.8 CPU s on passes.
7. Stop repeating a refinement that has failed for the same sequence: each takes 0.05 to 0.1 CPU s.
8. Forecast the typical step of a mapped file, not the longest. In `unit_waveforms`, extents average 2.35 blocks where 1.75 are needed.
