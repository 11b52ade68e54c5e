# What each predictor gains, and what it costs in CPU time

## The problem

Prediction had 11,000 lines, and its mechanisms had been added one case at a time. Some predated lookahead. In the agent, they took 7.6 of the 28 CPU seconds of `unit_waveforms`,
and 4.1 of 9.9 in `whiten_probe`, which started 1,694 plans along an unrelated trace.

Measured figures are single passes over the emulated `wan` link, with 8 storage nodes and 4 worker CPUs, on a machine with a load of 25 to 150. `day` and `real` have scale 0.125.
Differences below a fifth are noise. A mechanism was removed only from the runs in which it had prefetched blocks, unless a suite is named. DuckDB, PyTorch, OpenCV and Snakemake were not run.

## Ablation

Stall seconds with the mechanism, and without it. The simulations have a quiet cluster, and no lookahead. With everything, the 64 traces stall 35.8 s and the 43 patterns 161.8 s.

| Removed | Traces | Patterns | Measured | Decision |
| --- | --- | --- | --- | --- |
| The fit of index inference | | | 8 idioms 6.0, 6.4; `layout` 18.1, 19.3; SpikeInterface 1.8, 1.1; `evoked_spectra` 1.4, 1.6; `day` 8.8, 13.1 | **Deleted** (e016d9f) |
| Both density predictors | | | 37 idioms 79, 111 | **Replaced** by [rent or buy](rent-or-buy.md) |
| Another run's trace on a new subject | 35.3 | 161.8 | MNE's new subject 7.5, 5.1 | **Deleted** (054911f) |
| Loops over files and subjects | 36.2 | 162.8 | Without the row above too, `day`'s first and subject runs 6.7, 6.6 | Kept: 12 subjects with the same offsets stall 2.0 s instead of 23 (simulated) |
| Replay | 46.2 | | | Kept |
| Run-length | 250.6 | 216.0 | | Kept |
| Shift | 46.0 | 630.7 | | Kept |
| Of it: steps; jitter; chunk files | 38.9; 36.0; 36.1 | 239.8; 169.1; 167.4 | | Kept |
| Of it: reordered rounds; listings | 36.5; 36.2 | 161.9; 162.0 | | Kept: each is under 20 lines |
| The order of chunks in shards and HDF5 | | | 2 runs of `layout` 3.4, 7.6 | Kept |
| Rent or buy | | | `layout` 22.0, 24.7; `unit_waveforms` 25.6, 43.4 | Kept |
| Of it: streams; regions; bursts | 62.8; 35.8; 38.8 | 164.5; 194.6; 164.0 | | Kept |
| A directory's headers | 37.5 | 161.8 | | Kept |
| Tables that name files | | | It prefetched nothing in any run | Kept, unmeasured: it is for a table that is read row by row, which leaves no list in memory |

**The fit.** Without it, the prediction process used 8.5 CPU seconds on `day` instead of 17.3. Of the 4.3 s that `day` lost, 2.9 were the waste limit stopping a stream, which the price has cured.
With all changes, `day` stalls 9.4 s against 10.1. Two runs remain slower: `widefield_response`, with 7 trials in a file, stalls 0.9 to 1.0 s instead of 0.4 to 0.5, because lookahead needs more steps than the fit.
With `PINCH_LOOKAHEAD=off`, or where memory cannot be read, an index no longer predicts anything.

`policy/inference` went from 3,560 lines to 1,620. `policy/predictors` grew from 2,950 to 3,200, since the price and the rules below take more than the deletions saved.

## CPU time

Simulated on the recorded reads of real runs, without lookahead. "Before" also has the scheduler of single blocks.

| Run | Plans started: before | After | CPU seconds of the predictors: before | After |
| --- | --- | --- | --- | --- |
| `unit_waveforms`, its first 14,000 reads | 10,748 | 818 | 15.2 | 5.3 |
| `pair_correlations` | 3,693 | 436 | 10.3 | 3.0 |
| `trial_groups` | 2,528 | 209 | 3.3 | 3.0 |
| `whiten_probe` after `unit_waveforms` | 2,159 | 217 | 3.2 | 1.9 |
| `train_decoder` | 1,725 | 225 | 2.6 | 1.1 |

| Change | Gain |
| --- | --- |
| Plans without credit, alignments and deep searches for a shift back off while they fail. No plan starts for the cached rest of a read | Not separated: 36,353 plans on all recorded runs, and then 15,904 |
| A read matches a scan, the run's own trace or a finished forecast only if the reads before it did too | Measured: `train_decoder` kept 16 plans alive on average when lookahead was late, and then 5, in a run where it was not |
| A replay that names less than half of a scan's read loses half its credit, and does not stop the search for a better one | `whiten_probe` stalls 1.1 s instead of 1.7, and 1.0 without the trace (simulated) |

**Two targets are not met.** A read that a trusted plan explains costs the predictors 65 to 95 µs on this busy machine, as before: the profile is flat, and matching is a quarter of it.
A read that nothing explains costs 0.3 ms instead of 0.4. The unrelated trace still costs `whiten_probe` 0.8 to 1.0 s of stall (1.2 and 1.4 against 0.4), where it cost about 4.

In `unit_waveforms`, the predictors are now a tenth of the agent's samples. Most of the rest is the disk tier, TLS and hashing.

## Untried, in order

1. Observe a batch of hits that one plan explains with one match, and one append to the trace.
2. Rank traces by whether their program is the run's, and follow another program's only where nothing else explains the reads.
3. Let lookahead use a table's text as a list of names, and delete the table predictor.
