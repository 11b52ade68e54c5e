# Lookahead for more idioms, and cheaper failed searches

## The problem

With the prediction process started at launch, four of the 31 idioms made 62% of the stall, although three of them had their whole order in memory.
Searches that found nothing made most of prediction's CPU time, which was 37% of all that Pinch added.

All figures were measured over emulated links (`wan`, 8 storage nodes), from an empty cache and with no traces. The machine was shared, at a load of 18 to 84,
and **each figure is from one run**, so compare stall seconds first. No run failed. The changes were developed on `idioms` and `real`, so neither is held out.

    python -m benchmarks.main_job --suites idioms --storage-nodes 8 --worker-cpus 16-21 --pinch BUILD

## Result

| Suite | Builds | Slowdown | Worst | Stall s | Prediction CPU s |
| --- | --- | --- | --- | --- | --- |
| `idioms` | 894be0e with prediction at launch, before and after changes 1 to 9 | 2.69, 1.76 | 10.1, 3.8 | 137, 42 | 71, 29 |
| `idioms`, seed 7 | All changes, on the newer scheduler | 1.84 | 4.0 | 49 | 32 |
| `real`, first runs, seed 7, scale 0.125 | The newer scheduler, without and with all changes | 2.58, 2.19 | 7.4, 5.7 | 72, 45 | 46, 24 |
| `day`, scale 0.25 | As in the first row | 1.49, 1.54 | 2.7, 3.0 | 12.3, 15.7 | 18, 20 |
| `day`, 16 first runs, seed 7 | As for `real` | 1.47, 1.59 | 1.9, 2.1 | 9.8, 11.5 | 19, 18 |

**`day` was slower in both comparisons.** Most of the added stall waited for the disk tier (`cell_cutouts`, `motion_correction`). The rest is `cell_tuning.first`,
which stalled 0.6 to 1.9 s without the changes and 0.6 to 4.0 s with them. Four of these runs, repeated alternately, took 1.94 and 1.82 without the changes and
1.87 and 2.02 with them, and `cell_cutouts` was equal. So a small loss is neither shown nor excluded.

## Each change

Each row compares builds before and after that change. Stall seconds, unless it says CPU. The builds of row 6 also had 7 and 8.

| | Change | Run | Before | After |
| --- | --- | --- | --- | --- |
| 1 | An object's own fields only (ef61fa4) | `thread_pool_images`; `session_pairs` | 1.2; 1.2 | 13.9; 0.8 |
| 2 | Names that are only near each other (f96d381) | The same | 13.9; 0.8 | 0.9; 0.1 |
| 3 | Records of a file and a position (3e38d2e) | `session_onset_matrix`; `file_frame_pairs`; `nwb_trial_records` | 25.5; 18.6; 1.9 | 0.5; 0.3; 0.6 |
| 4 | A short missed read is reported at once (3611a48) | `few_spikes_per_unit` | 10.3 | 5.7 |
| 5 | Files beside the listed one (69c5437), with the rest of a missed step (cff2b89) | `joined_session_table`; `few_spikes_per_unit` | 3.2; 5.7 | 0.5; 5.9 |
| 6 | HDF5 members by name (584a314), then loaded in rounds (d0a6664) | `shuffled_hdf5_groups` | 29.6 | 7.7, then 2.2 |
| 7 | A failed pass waits for more steps (2713bf3) | CPU after the imports: `unknowable_sparse`; `unknowable_dense` | 2.8; 2.2 | 2.2; 2.0 |
| 8 | Only the joined space at a restart (2c0611e), measured with 7 | `train_decoder` | 15.2 | 2.2 |
| 9 | No raw search in arenas, and wide columns later (2ddb2a3) | CPU, as for 7 | 2.2; 2.0 | 1.9; 1.3 |
| 10 | Inner sequences that exist in advance | A list of 90 arrays of up to 12 spikes, which is in no suite | 6.8 | 0.7 |

- **1 gains nothing measurable by itself.** With the strict order, the thread pool finds its list by luck, or not at all.
- **The rest of a missed step** lowers the misses of its unit test from 66 to at most 46, but gained nothing in `few_spikes_per_unit`.
- **A failed search**, with the imports, takes 1.7 to 2.3 s instead of 2.5 to 3.2 in `unknowable_*`. That is 1.8 to 3.0 ms for each read of the mount, from 3.2,
  and 7 to 9 ms for each step of `unknowable_sparse`. The target of 2 ms is not met reliably in runs this short.
- **`unit_waveforms`** went from 33.7 to 24.1 s with all changes. Only 1.2 s of that is unpredicted: the rest is the scheduler's and the disk tier's.

## Decisions

**One rule for lists of names.** The experiment added a second matcher for the last four misses within 24 elements, which would also accept the list from which the loop's
was filtered. The single rule accepts a span only if all its names have been read, except one for each other thread.

**A file key needs no type.** Any field whose values are equal exactly where the steps' files are equal selects the file. The price is one miss for each file.

**Companions are rewrites of a path's words,** not the names in its directory as in the experiment. That also covers `images/7.png` and `masks/7.npy`. Each companion has its own
ranges, because a suffix's ranges would fetch a large array whole if the small ones beside it were read whole.

**HDF5 members are parsed, not guessed.** The experiment assumed that a member's data lies within the next four headers, and fetched 261 MB. Parsing fetches 160 MB, and its tests also cover plain
and chunked datasets. Names resolve through the same rule as files, so numbers in names need no decoding.

**Passes are rationed by steps, not only by time.** A pass with the same steps cannot find more, yet passes restarted for as long as misses paid.

## Failures and wrong guesses

- **`shuffled_hdf5_groups` stalls 6 to 9 s on the newer scheduler,** and 1.4 to 2.2 s on the older one, with either seed. The forecasts arrive, but the plan fetches 540 to 640 blocks
  instead of 1,030, and about 400 reads wait for the disk tier. One run in which `IndexPredictor` did not count such reads as misses stalled 2.7 s. One without change 10 and the whole-block reads below stalled 4.6 s. This is open.
- A member's metadata is not beside its header, but in several blocks. Loading members one by one took 12 ms each, so the forecast fell behind.
- Its first version read the headers at byte offsets, which would tell the agent a value from the analysis's memory. It now reads whole blocks.
- After `train_decoder`'s first epoch, a cursor in one file's space matched the records with gaps, and forecast the other files' positions.
- Rationing passes was expected to meet the CPU target, and saved a fifth. The pass that included raw columns cost five times the pass over likely sequences.
- Nesting first left 3.4 s, because arrays of under 6 elements were skipped. It also needed two inner sequences in the outer one, but an executor deletes finished tasks.
- Dense, sorted snippets through reopened mappings are still not followed. Guesses served a probe of them at 1.37 times the local time, with 2.4 times the bytes.
- Prediction grew by 900 lines. Nothing was ablated.

The untried ideas are now in lookahead-families.md.
