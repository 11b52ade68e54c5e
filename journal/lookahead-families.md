# Lookahead for more kinds of loop, and cheaper following

## The problem

A loop that lookahead does not recognize waits a round trip at every step, and takes 4 to 8 times its local time. On the real worker, the prediction
process also took 5 CPU s/GB. The floors are 4 misses before a pattern exists, 1 for each restart, and a comparison of ranges for each forecast read.

All figures are from **single runs** over emulated links (`wan`, 8 storage nodes), from an empty cache and with no traces, at a load of 14 to 185 on 32 cores.
Most runs also logged each read, and some were sampled by a profiler. Compare counts of unpredicted waits first. "Before" is 70e357c. "After" is about f540ea9,
which also has the new scheduler and other predictors, and lacks the fitting half of index inference.

    python -m benchmarks.main_job --suites idioms --storage-nodes 8 --worker-cpus 19-23 --pinch BUILD

## Result

| Runs | Slowdown | Unpredicted waits | Stall s | Prediction CPU s |
| --- | --- | --- | --- | --- |
| The 10 new idioms; "before" is their first figure | 3.26, 1.64 | 1,017, 115 | 55.2, 7.7 | 26.1, 8.7 |
| The 31 earlier idioms | 1.80, 1.85 | 1,127, 894 | 48.3, 43.1 | 33.9, 30.6 |
| `train_decoder`, scale 0.125 | | 139 to 159, 60 to 235 | 4.5 to 7.9, 1.1 to 4.7 | 6.8 to 9.9, 1.2 to 4.5 |
| `pair_correlations` | | 62 to 67, 35 | 5.5, 1.2 | 6.5, 1.0 |
| `unit_waveforms` | | 78 to 127, 123 | 28.6, 16.2 | 8.0 to 10.6, 3.6 |

**The earlier idioms are no faster.** Most already found their sequence after 7 to 10 misses. `few_spikes_per_unit` (5.1 s of stall) still pays one miss for each
of its 160 units, and `clips_drawn_in_loop` has no sequence. `spike_waveforms` and `cell_tuning` of `day` had 12 and 9 unpredicted waits at 47b1995, with no figure before.

| New idiom | Stall s, first and after | | New idiom | |
| --- | --- | --- | --- | --- |
| `snippets_by_chunk` | 3.7, 0.4 | | `bootstrap_sessions` | 1.7, 1.1 |
| `snippets_by_channel_group` | 1.6, 1.2 | | `zip_members_by_name` | 18.3, 0.3 |
| `pool_per_epoch_hdf5` | 1.4, 1.2 | | `npz_members_by_number` | 7.9, 0.3 |
| `loader_per_epoch` | 0.3, 0.2 | | `tar_members_by_name` | 11.3, 1.6 |
| `weighted_image_sampler` | 0.3, 0.4 | | `tar_members_from_table` | 8.7, 1.0 |

The pools and the draws with replacement were mostly followed already. What remains for tar is its scan of the headers, and most of that scan's gain is other predictors'.

## A second batch

Then 14 more loops were written, by someone who knew the code, and run once before any change. **Seven missed at nearly every step**, and the batch took 4.6 times its local time.
Expect a held-out batch to find more. They are now loops in `tests/unit/test_lookahead.py`. Each row was fixed by its own mechanism.

| Loop | Mechanism | Stall s before | After |
| --- | --- | --- | --- |
| A path and a frame in a pandas 3 data frame | Arrow packs strings, so a run of text is split at the paths' suffix | 14.2 | 1.0 |
| Tuples of two rows; `zip` of three arrays | Patterns of every second or third step, and several cursors for one thread | 17.6; 17.3 | 0.4; 0.8 |
| `onsets[subset[order[i]]]` | A table may have a table | 9.9 | 0.2 |
| `todo.pop()` | If memory has changed, the retained copy is followed | 16.8 | 0.2 |
| A set of integers | Its table's hashes | 17.7 | 0.2 |
| (path, position) in 150 files; afterwards only those above 1.1 MB | The key is resolved as a name | 20.5 | 0.4 |

## Decisions

**Archives need no decoder.** `zipfile` and `tarfile` hold records of a name and an offset. An ascending field that explains three steps makes the members a space.
A tar decoder would have to repeat the chain of headers. `npz_members_by_number` needed only objects of up to 256 bytes.

**A sequence may be a column instead of memory.** That one field serves masks, sets, packed strings, retained copies and files' columns, and replaced `FileTable`.
With masks, a loop that keeps a fifth of its values fetched 160 MB instead of 895.

**Forecast reads are compared with extents, not located.** Locating fell from 55% of the process's samples in `unit_waveforms` to 9%. Eight steps before each fit still take the full path.
Sampling the reads was rejected, since a cut step would spoil the fit.

**Most failed searches should not have run.** Tracks of file ranks that the reader had left, and other spaces' views of explained reads, kept passes running after a cursor was found.

## Failures and wrong guesses

- The package grew from 4,113 to 4,788 lines. Nothing was ablated.
- A failed search still takes 2.0 CPU s in `unknowable_sparse` (2.1 ms for each read, with the imports), and 2.2 to 2.9 s in `unknowable_dense`. The target is 2 ms.
- The imports take 0.18 s and 16 MiB. Disabling the garbage collector during them saved no time, and cost 0.3 MiB.
- Ordering a shared forecast by each reader's distance (8b7502d, reverted) left `Pool.map` with batches of 117 at 1.3 s of stall, against 1.1 to 1.4.
- Starting the first pass at the second step showed no clear gain: the evidence arrives no sooner.
- Moving to the whole of a sliced array hurt `pair_correlations`, whose readers are 450 steps apart. It is now done only for slices of up to 64.
- Seeking a file key in neighboring lists took 46% of the samples in `train_decoder`, which then stalled 12.8 s.
- A disk block that the page cache served counted as a miss, which cost `session_pairs` 2.9 CPU s instead of 0.3.
- In dense snippets, the mount's fault windows can grow until the reads are a scan. Lookahead now stops searching there.

## Untried, in order of expected gain

1. A held-out batch. Known gaps: conditions other than masks (`if row["area"] == ...`, a threshold over `range`); sorted batches of a permutation (one miss each); deques;
   Arrow strings without a suffix; an integer key for hundreds of files; positions in files below 1 MiB; threads that always overtake.
2. `unit_waveforms` gets 400 forecasts for 130 tasks, and 40% of its prefetch is unused. A miss within the forecast should continue the plan, not replace it (`Cursor._add_pair`).
   The kernel's page cache hides 30 to 45% of its steps, and in about one run of three the sequence is lost for 10 s.
3. `shuffled_hdf5_groups` stalls 2.4 to 5.1 s. Loading 80 members takes 0.1 CPU s but up to 1 s, so the forecast falls behind. Find what those block reads wait for, and load the next batch meanwhile.
4. `train_decoder` varies fourfold. A restart that finds a batch should seek the whole epoch at once, not after three batches.
5. Cache rejected container headers between passes and forks: decoding them is half of a pass.
6. A default map from an array's row length would need 2 steps instead of 4 to 8, and find short ascending lists such as `widefield_response`'s.
7. Ablate `SeriesSpace`, `match_members`, `Grouping.max_length` and the wide pass.
