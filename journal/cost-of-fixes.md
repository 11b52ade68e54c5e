# What the fixes cost on the day's mix

`python -m benchmarks.run --systems mount --scale 0.25 --storage-nodes 8`, alternately with 820a07a, on an idle machine.

| Commit | Slowdown | 820a07a beside it |
| --- | --- | --- |
| 890260b | 1.56, 1.58, 1.60 | 1.54, 1.54, 1.57 |
| ead6b1f | 1.94, 1.89, 2.05 | 1.54, 1.56, 1.58 |
| 0be067d | 2.19, 2.38, 2.34 | 1.50, 1.50, 1.55 |
| 3855921 | 2.24, 2.24, 2.28 | 1.57, 1.60, 1.62 |

Timed alternately with each other, on a host that was busy during the first pair:

| Commit | Slowdown |
| --- | --- |
| 4e709ef (K14: the prediction process is paid for from the memory tier) | 2.16, 1.93, 1.80 |
| 1bbe573, its child (K19: a bounded window of scans and replays) | 2.14, 1.91, 2.03 |

So most of ead6b1f's cost is present at 4e709ef. The four earlier commits to the worker since 890260b change admission and pins, and were not timed separately.
The bounded window's cost is within the spread. The simulator had put it at 5% of stall time.

The further cost at 0be067d was not attributed by timing. Its candidates are 289f7d4 (K14: a later start of the prediction process) and e7e1bb2 (K19: a slow start of loops and strides).

## All figures at 0be067d

| | 820a07a | 0be067d |
| --- | --- | --- |
| The day's mix: slowdown | 1.50, 1.50, 1.55 | 2.19, 2.38, 2.34 |
| Its worst run: slowdown | 2.7, 2.8, 3.0 | 9.2, 10.3, 10.8 |
| Publish: s | 3.1, 2.7, 2.6 | 2.8, 2.7, 2.8 |
| First run that reads a third: s | 3.6, 3.2, 3.4 | 3.6, 2.7, 4.2 |
| Its rerun: s | 3.3, 4.6, 3.0 | 2.9, 2.5, 4.6 |
| Run that writes 500 files: s | 1.3, 1.5, 1.4 | 1.4, 1.5, 2.0 |
| Append of 1 MiB: s | 0.6, 0.7, 0.8 | 1.6, 1.5, 1.7 |
| `verify`: s | 1.2, 1.4, 1.3 | 2.3, 2.4, 2.5 |

## At 3855921

`docs/benchmarks.md` at 9fa215b has the table. Each pass ran the mix in the build's own checkout, then
`python -m benchmarks.cluster.common_commands DIRECTORY --repeats 1 --python INTERPRETER` from 3855921's checkout, because 820a07a lacks that module.

The median slowdown is 1.40 times 820a07a's, against 1.56 times at 0be067d. That is no evidence of a gain: 3855921's slowdowns lie within 0be067d's range,
and 820a07a's were higher in this measurement. The ranges of the two builds overlap for the publish and the three runs, and not for the append and `verify`.

The runs of the mix whose median slowdown rose by more than 60%:

| Run | 820a07a | 3855921 |
| --- | --- | --- |
| `spike_waveforms.parameter` | 3.02, 2.44, 3.11 | 11.01, 10.00, 10.25 |
| `spike_waveforms.first` | 2.59, 2.62, 2.55 | 9.56, 8.29, 8.40 |
| `motion_correction.first` | 1.96, 1.57, 2.54 | 4.53, 3.37, 4.23 |
| `cell_tuning.first` | 2.72, 3.01, 2.26 | 7.68, 4.78, 3.73 |
| `cell_tuning.subject` | 2.35, 2.36, 2.66 | 3.52, 4.49, 4.14 |
| `noise_levels.parameter` | 1.45, 1.41, 1.39 | 2.26, 2.31, 2.29 |

## The fixes after 2fda4512

`python -m benchmarks.main_job --short --seed 211`, over the emulated `wan`, on a quiet machine with 10 cores for each suite. Three passes alternated with 2fda4512. No run failed.

| Total slowdown | 2fda4512 | 236aab04 |
|---|---|---|
| `day` | 1.52, 1.54, 1.55 | 1.59, 1.58, 1.57 |
| `real` | 1.69, 1.79, 1.79 | 1.73, 1.86, 1.80 |

The same with the seed 223, after the last change to the source:

| Total slowdown | 2fda4512 | dcd27aba |
|---|---|---|
| `day` | 1.55, 1.56, 1.49 | 1.51, 1.46, 1.57 |
| `real` | 1.73, 1.84, 1.81 | 1.91, 1.77, 1.80 |
| `unseen` | 2.14, 2.18, 2.09 | 2.13, 2.18, 2.21 |

The ranges overlap. In `unseen`, `sparse_rows_by_cell_type` (2.3 to 2.7 against 2.8 to 3.2), `` and `` were slower in every pass.
`idioms` and `workflows` were not timed. These were measured only on a busy machine, mostly once:

| Fix | Cost |
|---|---|
| F569 | `pool_per_epoch_hdf5` fetches about 0.5 GB instead of 0.28, and stalls 5 to 14 s instead of 2 to 3 |
| F524 | SQLite on a new file under `{data}` is about 5 times slower |
| F559, F561 | 400 MiB through a warm gateway take 0.28 s instead of 0.18, and 100 files on new connections 0.65 s instead of 0.26 |
| F497 | Each commit has one more round trip from the replica to the storage nodes. Not timed |
| F535 | A study's commit and `--stale-on` read every committed file's entry. Not timed |
| F219 | The last of two storage machines stops serving after a minute if it reaches no replica |
