# The account of added time

## The problem

Three fixes doubled the time of unseen analyses, and the day's mix showed less than half of that. The report had one stall figure, so
finding the cause took a patched build, an event log and a script of its own. No benchmark had a worker whose cores were all busy.

## First figures

Measured over emulated links (`wan`, 8 storage nodes) on a busy 32-vCPU machine, at a load of 17 to 69. The worker had 6 cores, or 4 in `real` to itself.
The cluster and the link shared theirs with other work. One pass each, from an empty cache and with no traces. No run failed.
The build is 9fa215b with 57d46bc's account and the launcher's two timestamps.

    python -m benchmarks.main_job --suites day --scale 0.25 --storage-nodes 8 --worker-cpus 26-31 --pinch BUILD
    python -m benchmarks.main_job --suites real --scale 0.125 ...
    python -m benchmarks.main_job --suites idioms ...

| | Day's mix | Idioms | Real worker |
| --- | --- | --- | --- |
| Runs; scale | 24; 0.25 | 31 | 13; 0.125 |
| **Slowdown: total**; median; worst | **1.99**; 1.70; 8.2 | **3.56**; 2.39; 11.6 | **2.94**; 2.25; 8.9 |
| Floor | 1.00 | 1.00 | 1.00 |
| Local s | 61.3 | 95.3 | 70.7 |
| Added s | 60.9 | 244.0 | 136.9 |
| Launch; exit | 6.3; 1.5 | 7.8; 2.0 | 3.3; 0.9 |
| Stall: unpredicted | 10.1 | 131.7 | 19.4 |
| Stall: predicted, but not requested | 18.8 | 49.8 | 49.4 |
| Stall: requested, but late | 4.9 | 16.7 | 28.3 |
| Stall: disk tier | 7.6 | 9.4 | 45.8 |
| Stall: manifest pages | 0.4 | 0.1 | 0.1 |
| Residual | 11.2 | 26.5 | -10.1 |
| Waits: count; median ms; p99 ms | 2,570; 20; 55 | 12,100; 23; 39 | 7,846; 39; 156 |
| GB read; fetched | 4.9; 3.8 | 5.4; 8.1 | 14.2; 14.1 |
| Added CPU s; median s/GB | 85; 26 | 266; 67 | 308; 12 |
| Of it: agent; prediction; mount; launcher | 45; 12; 19; 5 | 120; 62; 66; 6 | 171; 77; 39; 3 |

Unchanged 9fa215b, timed just before, took 1.94 on the day's mix, 3.00 on `real` and 2.77 on every second idiom, where this build took 3.08.
`thread_pool_images` makes that difference: it stalled 2.7 s in one pass and 11.6 s in the other. The 9 first runs of `real` took 3.08 and 3.12.
One pass cannot resolve the account's own cost. By itself it takes 4.4 µs for each wait, without plans to search, and nothing for a hit.

**The limit** is the floor: the larger of the local time and the link's time for the bytes that must be fetched. It is the local time in every run.
Each run has one worker, so the tail is that of the runs. These are the six worst of `day` and of `idioms`, and then all of `real`:

| Run | Local s | Slowdown | Unpredicted s | Unrequested s | Late s | Disk s | Residual s | CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `spike_waveforms.first` | 1.3 | 8.24 | 0.7 | 5.7 | 0.6 | 0.9 | 0.9 | 215 |
| `spike_waveforms.parameter` | 1.1 | 7.56 | 1.2 | 4.1 | 0.4 | 0.5 | 0.6 | 186 |
| `motion_correction.first` | 1.6 | 3.20 | 0.1 | 0.0 | 0.9 | 1.2 | 0.9 | 16 |
| `cell_tuning.first` | 1.3 | 3.12 | 0.1 | 1.7 | 0.2 | 0.0 | 0.3 | 116 |
| `spike_waveforms.version` | 1.3 | 3.00 | 1.1 | 0.4 | 0.1 | 0.0 | 0.6 | 79 |
| `cell_tuning.subject` | 1.4 | 2.76 | 0.2 | 1.0 | 0.3 | 0.0 | 0.5 | 88 |
| `shuffled_hdf5_groups.first` | 3.3 | 11.58 | 4.5 | 23.3 | 0.8 | 3.8 | 2.5 | 194 |
| `thread_pool_images.first` | 1.3 | 10.65 | 1.7 | 5.6 | 4.3 | 0.0 | 0.3 | 171 |
| `waveforms_per_unit.first` | 3.1 | 9.47 | 22.2 | 1.8 | 0.1 | 0.2 | 1.6 | 101 |
| `file_frame_pairs.first` | 3.1 | 7.54 | 15.5 | 2.1 | 0.0 | 0.3 | 1.8 | 197 |
| `objects_with_replacement.first` | 3.3 | 6.94 | 16.8 | 0.4 | 0.4 | 0.1 | 1.5 | 223 |
| `session_onset_matrix.first` | 3.1 | 6.85 | 14.4 | 1.7 | 0.0 | 0.2 | 1.7 | 118 |
| `detect_spikes.first` | 6.1 | 1.35 | 0.1 | 0.2 | 0.8 | 0.0 | 0.8 | 6 |
| `train_decoder.first` | 7.4 | 4.15 | 7.9 | 14.0 | 0.1 | 6.3 | -5.3 | 40 |
| `count_nuclei.first` | 6.1 | 1.19 | 0.1 | 0.3 | 0.6 | 0.0 | -0.1 | 6 |
| `unit_waveforms.first` | 5.9 | 8.93 | 8.1 | 17.5 | 6.7 | 18.5 | -4.5 | 71 |
| `population_svd.first` | 5.0 | 3.24 | 0.2 | 5.3 | 3.5 | 3.3 | -1.3 | 14 |
| `register_movies.first` | 4.2 | 1.67 | 0.5 | 0.1 | 1.0 | 0.0 | 0.9 | 9 |
| `train_decoder.rerun` | 6.6 | 1.41 | 0.1 | 0.1 | 0.0 | 0.1 | 2.1 | 8 |
| `whiten_probe.first` | 4.1 | 2.54 | 0.2 | 2.4 | 4.1 | 1.0 | -1.7 | 19 |
| `evoked_spectra.first` | 4.5 | 1.76 | 0.1 | 0.4 | 0.7 | 1.3 | 0.7 | 11 |
| `count_nuclei.rerun` | 4.7 | 1.25 | 0.0 | 0.0 | 0.0 | 0.0 | 0.9 | 6 |
| `pair_correlations.first` | 5.6 | 2.25 | 1.7 | 0.9 | 0.3 | 5.7 | -1.9 | 19 |
| `unit_waveforms.rerun` | 5.5 | 4.64 | 0.4 | 4.9 | 7.3 | 7.8 | -0.7 | 32 |
| `population_svd.rerun` | 4.9 | 2.81 | 0.0 | 3.3 | 3.2 | 1.8 | 0.3 | 12 |

- **The small worker waits for round trips.** Its median wait is one. Unpredicted reads are 63% of the idioms' stall.
- **The real worker's stall is not mainly a lack of predictions.** Only 14% of it is unpredicted. A third is predicted and not requested, and a
  third waits for the disk tier. Even the exact rerun of `unit_waveforms` takes 4.6 times the local time.
- **Pinch uses as much CPU time as the analyses of `real`.** It adds 308 s to runs that have 283 core-seconds at local speed. The agent is busy for 82% of the
  wall time, and no fetch process used measurable time. A total of 1.25 leaves about 5 s/GB, even without any stall.
- **Without any stall, the day's mix would take 1.31 and the idioms 1.38.** Launch and exit are 0.32 s a run.

## Decisions

**The product keeps the account.** An event log gave the earlier study nine classes of stall, but it needs a switch, a parser and guesses from file names,
and users never see it. The agent now classifies each wait by the state of its blocks. Concurrent waits share the elapsed time through one running
integral, so the causes sum to the stall time without a list of events. Histograms with four buckets for each doubling give quantiles that can be merged over runs.
The cost: *header*, *continuation* and *no prediction process* are no longer classes, and the residual is not split into user, system and run-queue time.

**`unrequested` is its own cause.** Merged with `late`, it would hide the largest class of two suites. It means only that some plan names the block, and that plan can be a
weak guess. That probably explains the 23 s of `shuffled_hdf5_groups`, whose order no predictor finds.

**CPU time comes from a cgroup.** The launcher's resource usage omits processes that it does not wait for, and sampling misses short ones. The report's
figures by process cover 94 to 96% of the cgroup's added time.

**The real worker's mix was written first,** by a model that had not read the worker's code. Two analyses were then adjusted on
local time only: `population_svd` computed too little, and `pair_correlations` too long.
At full size (23.4 GB), the nine local runs take 25 to 46 s on the same busy machine, in at most 353 MiB.

**Each suite gets a new cluster,** since builds of different protocols must be compared. Publishing takes 6 to 13 s. The generated data is reused.

**Idioms are kept apart by their scripts' names,** which are the key of traces. That needs no edit of the cluster's configuration. A later mechanism that shares
knowledge between programs would see the earlier idioms' reads.

**The short form** has every second idiom and the first runs of `real`. With the reruns, `real` took 5 minutes here, and all idioms take 8. Running the local
copy at the same time on other cores would save an estimated quarter, but the two would compete for memory bandwidth.

**Suites that were removed:** the second mix, the independent suite and the computed orders, whose last commit is 9fa215b. The first two no longer showed
generalization, since the predictors were tuned on them. The idioms, `real` and the library suite have the same kinds of access as all three.
The library suite's own runner is gone too: each workload is now a mix, with a 4 GiB limit and one BLAS thread.

## Limits of the account

- While one reader waits, others compute, so stall can exceed the added time. `real`'s residual is negative for that reason, and hides its cost of hits.
- Outside `day`, the floor uses the distinct bytes, not Belady's. On `wan`, `real` would have a floor of 1 even if it fetched every byte that it reads.
- At scale 0.125 the worker has 648 MiB for passes of 360 to 850 MB, so the page cache can serve more than at full size. The disk tier's share may differ there too.
- `real` through Pinch at full size, cgroup v2 and a quiet machine were not measured.

## The explicit contracts cost nothing measurable

9fa215b against e18458f, which has the private mounts and no change to prediction. Three alternating runs each of `--short --seed 41` on a quiet 32-core machine over emulated
`wan`, with the three suites at once on a third of the cores each. Total slowdowns:

| | Day's mix | Idioms | Real worker |
| --- | --- | --- | --- |
| 9fa215b | 2.31, 2.45, 2.43 | 4.23, 4.16, 3.93 | 3.50, 3.51, 3.54 |
| e18458f | 2.31, 2.28, 2.35 | 4.31, 4.63, 4.18 | 3.27, 3.61, 3.57 |

The local runs take two thirds of their time on the busy machine above, so every slowdown is larger here. Figures from a busy machine flatter Pinch.

## The account at 503d495

Ranges over three passes of `--short --seed 73` on a 32-vCPU machine over emulated `wan`, with the three suites at once on a third of the cores each. No run failed.
70e357c had one earlier pass with seed 61, not in alternation, and only `real`'s account of it was recorded. The vCPUs waited 175 s for the host in that pass, and 3, 1 and 78 s in these.

| | `day` | `unseen` | `real` | `real` at 70e357c |
| --- | --- | --- | --- | --- |
| **Total slowdown** | **1.56 to 1.67** | **2.28 to 2.43** | **2.09 to 2.17** | |
| Total slowdown at 70e357c | 1.62 | 5.01 | | 2.47 |
| Local s | 40.4 to 50.8 | 38.9 to 47.8 | 34.5 to 40.7 | |
| Launch s | 5.3 to 5.9 | 4.1 to 4.6 | 1.9 to 2.3 | |
| Exit s | 1.2 to 1.5 | 1.1 to 1.2 | 0.5 to 0.7 | |
| Stall s: unpredicted | 4.1 to 4.9 | 14.5 to 15.1 | 7.6 to 10.6 | 6.2 |
| Stall s: predicted, but not requested | 2.6 | 7.3 to 8.9 | 3.2 to 4.1 | 12.6 |
| Stall s: requested, but late | 4.0 to 4.6 | 11.9 to 14.9 | 19.6 to 23.3 | 15.3 |
| Stall s: disk tier | 0.0 to 0.1 | 0.8 to 1.0 | 0.8 to 0.9 | 17.3 |
| Stall s: manifest pages | 0.4 to 0.5 | 0.2 | 0.0 | |
| Residual s | 6.3 to 9.1 | 14.0 to 15.6 | 1.7 to 4.8 | |
| **Added CPU s** | 53 to 58 | 101 to 120 | 98 to 113 | |
| Of it: agent | 25 to 30 | 44 to 56 | 55 to 64 | 78 |
| Prediction | 11 to 13 | 35 to 40 | 14 to 17 | 28 |
| Mount | 8 to 9 | 10 to 12 | 16 to 19 | 19 |
| Launcher | 4 | 3 | 1 to 2 | |
| Residual | 2 to 5 | 9 | 8 to 15 | |
| Added CPU s/GB, median | 17.7 to 23.7 | 21.9 to 23.3 | 7.1 to 9.9 | 10.9 |

- **The day's mix shows no change.** Launch, exit and the residual together exceed its stall in every pass.
- **`real` hardly waits for the disk tier now,** but its unpredicted and late stalls are longer. In the third pass, `unit_waveforms` had 15.8 of the 23.3 s of late stall.
- **The agent is the largest part of the added CPU time** in every suite. Prediction has been tuned on `unseen` since its first figure of 2.79.

[small-transfers.md](small-transfers.md) has the later account of `real`: at full size, and for each read and transfer.

## The account at 6c57619

Ranges over three passes of `--short --seed 107`, in alternation with c8d7889, on a 32-vCPU machine over emulated `wan`, with the three suites at once on a third of the cores each.
The vCPUs waited 2, 1 and 161 s for the host in the passes of c8d7889, and 4, 14 and 2 s in those of 6c57619. Both commits ran under the harness of 6c57619.

**`isolation_distances` exceeded the 90 s timeout in all three passes of c8d7889 and in two of 6c57619.** It counts with its elapsed time, so those passes' figures for `workflows` are lower bounds. No other run failed.

| | `day` at c8d7889 | `day` | `workflows` at c8d7889 | `workflows` | `real` at c8d7889 | `real` |
| --- | --- | --- | --- | --- | --- | --- |
| **Total slowdown, by pass** | 1.62, 1.63, 1.57 | **1.47, 1.51, 1.53** | over 3.98, 3.85, 3.85 | **over 3.54, over 3.53, 2.89** | 2.11, 2.21, 2.15 | **1.87, 1.86, 1.88** |
| Without the worst run | 1.55 to 1.61 | 1.45 to 1.51 | 1.98 to 2.12 | 1.67 to 1.72 | 1.67 to 1.80 | 1.60 to 1.68 |
| Median run | 1.62 to 1.74 | 1.51 to 1.58 | 2.02 to 2.11 | 1.59 to 1.67 | 1.73 to 1.82 | 1.66 to 1.75 |
| Local s | 40.1 to 42.7 | 40.9 to 43.8 | 45.0 to 46.0 | 46.0 to 46.9 | 34.3 to 36.2 | 33.7 to 36.4 |
| Launch s | 5.1 to 5.4 | 5.2 to 5.5 | 4.0 to 4.2 | 4.2 | 1.9 to 2.1 | 1.9 to 2.1 |
| Exit s | 1.2 to 1.3 | 1.4 to 1.5 | 1.0 | 1.3 to 1.6 | 0.5 to 0.6 | 0.7 |
| Stall s: unpredicted | 3.7 to 4.0 | 3.1 to 3.3 | 24.1 to 26.0 | 23.1 to 25.6 | 9.0 to 12.1 | 2.2 to 2.8 |
| Stall s: predicted, but not requested | 1.4 to 1.9 | 0.7 | 28.7 to 31.9 | 8.4 to 21.5 | 3.0 to 3.7 | 2.4 to 3.3 |
| Stall s: requested, but late | 3.9 to 4.2 | 3.1 to 3.2 | 44.7 to 49.0 | 30.3 to 43.7 | 18.6 to 19.7 | 8.9 to 9.9 |
| Stall s: disk tier | 0.0 to 0.1 | 0.1 | 5.8 to 7.1 | 3.8 to 6.5 | 0.6 to 1.3 | 0.9 to 1.4 |
| Stall s: manifest pages | 0.4 to 0.5 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 |
| Residual s | 6.6 to 9.5 | 6.8 to 8.7 | 15.3 to 19.8 | 16.9 to 19.1 | 3.6 to 4.9 | 10.2 to 12.9 |
| **Added CPU s** | 47 to 57 | 43 to 47 | 170 to 172 | 136 to 150 | 98 to 108 | 86 to 94 |
| Of it: agent | 23 to 30 | 22 to 24 | 95 to 97 | 77 to 91 | 54 to 57 | 43 to 46 |
| Fetch processes | 0 | 0 | 0 | 0 | 0 | 5 to 7 |
| Prediction | 9 to 10 | 7 | 44 to 46 | 30 to 33 | 16 to 17 | 10 to 11 |
| Mount | 8 to 9 | 7 to 8 | 19 to 21 | 15 to 16 | 15 to 20 | 14 to 16 |
| GB fetched | 3.2 to 3.3 | 2.9 to 3.0 | 13.7 to 14.1 | 9.3 to 13.1 | 9.0 to 9.4 | 8.2 to 8.3 |

The worst runs:

| Run | Slowdown at c8d7889 | At 6c57619 | Its account at 6c57619, in seconds |
| --- | --- | --- | --- |
| `spike_waveforms.parameter` | 2.44, 2.08, 1.87 | 2.28, 2.34, 2.20 | Stall 0.6 to 0.8, residual 0.3 to 0.4 |
| `isolation_distances` | 3 timeouts | 2 timeouts, 20.6 | In the pass that ended: unpredicted 17.8, unrequested 5.2, late 25.6, disk 2.9, residual 7.0. It fetched 4.4 GB, and over 8 in the others |
| `correlation_image_windows` | 2.81, 3.65, 3.96 | 2.19, 2.99, 2.70 | In the last two passes: stall 1.7 to 1.9, residual 0.8 |
| `mosaic_tile_stitching` | 2.74, 2.74, 2.62 | 2.62, 2.40, 2.42 | In the first two passes: stall 0.4 to 0.5, residual 0.8 to 0.9 |
| `unit_waveforms` | 5.71, 6.15, 4.95 | 3.40, 3.85, 3.47 | Unrequested 1.4 to 2.4, late 3.1 to 3.8, residual 4.3 to 4.7 |
| `population_svd` | 2.00, 2.55, 2.78 | 2.33, 1.95, 2.18 | Late 1.2 to 1.8, residual 0.5 to 1.3 |
| `whiten_probe` | 1.81, 1.75, 1.71 | **2.15, 2.02, 1.94** | Late 1.6 to 2.7, disk 0.3 to 0.8 |

- **`whiten_probe` is slower in every pass,** and so is the exit in every suite, by about 10 to 20 ms a run. Neither cause was examined.
- **Most of `real`'s gain is `unit_waveforms`.** The suite's stall has halved, but its residual has grown by about 7 s.
- **The day's mix waits for 7 s,** and launch, exit and the residual add twice that.
- **`workflows` is no longer held out.** Its first figure was over 3.7, and 1.91 without `isolation_distances`. That run is still far from any target.

## The account at 7fbf7a88

Three passes of `--short --seed 131`, in alternation with 9fa215b, over emulated `wan`. [docs/benchmarks.md](../docs/benchmarks.md) has the conditions, the worse runs and the fixed costs. No run failed.
The vCPUs waited 2, 2 and 215 s for the host in the passes of 7fbf7a88, and 1, 1 and 6 s in those of 9fa215b. Commas separate the passes.

| | `day` | `idioms` | `real` | `unseen` | `workflows` |
| --- | --- | --- | --- | --- | --- |
| **Total slowdown** | **1.49, 1.49, 1.44** | **2.45, 2.47, 2.41** | **1.88, 1.79, 1.90** | **2.08, 2.06, 2.04** | **2.07, 2.10, 2.02** |
| Local s | 43.1, 43.7, 51.5 | 44.8, 44.5, 57.5 | 36.7, 35.8, 41.2 | 43.0, 42.3, 43.1 | 47.2, 45.7, 50.2 |
| Launch s | 5.3, 5.3, 6.0 | 4.9, 5.1, 5.8 | 2.0, 2.0, 2.3 | 4.3, 4.2, 4.4 | 4.2, 4.3, 4.5 |
| Exit s | 1.3, 1.4, 1.5 | 1.7, 1.8, 1.9 | 0.8, 0.8, 0.8 | 1.8, 1.7, 1.5 | 1.6, 1.7, 1.7 |
| Stall s | 7.5, 7.2, 7.7 | 38.1, 36.3, 48.1 | 14.6, 12.7, 16.9 | 27.1, 26.2, 26.4 | 28.2, 27.8, 28.9 |
| Of it: unpredicted | 3.2, 3.2, 3.2 | 14.0, 14.2, 14.8 | 2.6, 2.1, 3.2 | 11.6, 11.3, 11.7 | 10.8, 11.7, 13.1 |
| Predicted, but not requested | 1.1, 1.0, 1.1 | 6.0, 4.6, 8.1 | 3.2, 2.3, 3.0 | 4.1, 4.5, 4.3 | 3.6, 3.9, 3.2 |
| Requested, but late | 3.2, 3.0, 3.3 | 8.4, 8.0, 10.4 | 7.6, 7.3, 7.8 | 10.8, 9.5, 9.8 | 11.1, 10.1, 10.6 |
| Disk tier | 0.0, 0.0, 0.0 | 9.7, 9.5, 14.7 | 1.3, 0.9, 2.8 | 0.6, 0.8, 0.6 | 2.8, 2.0, 2.0 |
| Residual s | 6.8, 7.4, 7.3 | 20.3, 22.2, 25.5 | 15.1, 12.9, 17.3 | 13.4, 12.7, 12.5 | 16.3, 16.3, 16.4 |
| **Added CPU s** | 44, 47, 49 | 121, 124, 151 | 98, 85, 102 | 87, 82, 86 | 87, 85, 88 |
| Of it: agent | 22, 23, 26 | 57, 56, 72 | 44, 41, 50 | 42, 40, 41 | 42, 40, 43 |
| Fetch processes | 0 | 0 | 6, 5, 5 | 0 | 0 |
| Prediction | 7, 8, 9 | 28, 30, 40 | 12, 10, 12 | 23, 21, 24 | 20, 20, 20 |
| Mount | 9, 10, 9 | 21, 23, 26 | 17, 16, 20 | 11, 10, 10 | 14, 14, 14 |
| Launcher | 4, 4, 4 | 3, 3, 4 | 1, 1, 2 | 3, 3, 3 | 3, 3, 3 |
| **9fa215b: total slowdown** | **2.27, 2.34, 2.39** | **5.18, 4.87, 5.02** | **3.50, 3.44, 3.48** | | |
| Local s | 40.8, 40.9, 40.7 | 43.0, 44.4, 44.4 | 36.6, 34.3, 34.7 | | |
| Stall s | 37.0, 41.1, 43.2 | 147.2, 138.5, 143.1 | 98.2, 91.0, 93.5 | | |
| Added CPU s | 64, 68, 72 | 177, 181, 186 | 238, 204, 215 | | |
| Added CPU s/GB, median | 21.6, 20.4, 21.5 | 55.4, 47.3, 50.4 | 14.1, 10.4, 11.1 | | |
| GB fetched | 3.9, 4.0, 4.0 | 7.4, 7.6, 7.5 | 10.0, 10.2, 10.1 | | |

- **Three runs are slower than at 9fa215b in every pass:** `pool_of_pixel_patches` (13.9, 15.7, 15.7 against 8.2, 6.7, 6.7), `planes_while_running` (3.9, 4.0, 3.1 against 2.7, 2.4, 2.8)
  and `motion_correction.version` (2.2, 2.1, 2.0 against 1.8, 1.9, 1.8). One later run of each build examined the first two.
  `pool_of_pixel_patches` took 9.7 at f591d698, 16.8 with the [page budget](small-reads.md) (e1ac240d) and 17.6 at 7fbf7a88. Its waits, mostly for the disk tier, rose from 4,300 to 8,100, and its prediction
  from 6 to 15 CPU s. Pages outside the budget had probably served it as a cache. The budget is a promise, so it stays. `planes_while_running` fetched either 0.5 GB or 1.2 to 1.4, and both occurred with the page budget.
- **The stall is a seventh to about a third of that of 9fa215b.** Without any, the first two passes would still take 1.3 in `day`, 1.4 to 1.5 in `real`, and 1.6 to 1.7 in `idioms` (calculated).
- The ranges of `day` and `real` overlap those of 6c57619, which had another seed. `isolation_distances` no longer times out.
- The short form of `idioms` has 15 of the first 31. Those took 2.16, 2.13 and 1.91, with medians of 1.71, 1.74 and 1.67. At 9fa215b they took 4.44, 4.07 and 4.03.
- **The launch is no shorter.** `pinch run -- true` took 0.27, 0.28 and 0.27 s on `wan`, against 0.23, 0.29 and 0.25, and 0.26 to 0.28 s on loopback, against 0.21 to 0.22.
  It was timed beside two suites, and at 9fa215b beside one.
- Anonymous memory after a scan had medians of 46 MiB and maxima of 90, 61 and 82, in 7 runs each. The two tiers of the cache reached at most 94% of the budget.
- In the first pass of 9fa215b, the data of `unseen` and `workflows` was generated on the other cores during the last part of `idioms`.
