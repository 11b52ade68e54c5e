# The baseline

The baseline commit is `49bd4bde4be6aa80a9e5145f9e4851112a046b91`: the first with a cluster, the publisher, the
mount, handles, traces and the replay predictor, on which every run of the day's mix printed the local copy's digest
within 256 MiB. Its only predictors are hint and replay. The mix is frozen as of this commit.

Measured over the emulated `wan` link, one pass, 20 GB on 16 storage nodes, TLS on, a 128 MiB budget, an empty cache
for each run, and no traces at the start of each pass:

```sh
python -m benchmarks.run --systems mount handles --timeout 400
python -m benchmarks.run --systems mount-no-prefetch handles-no-prefetch --runs rerun version --timeout 400
```

**The machine was busy** (32 cores, load average 25 to 60), so compute times are inflated by up to half, the local
ones too. Stall times are mostly round trips, and are less affected.

| Run | Local s | Mount s | Stall s | MB | Handles s | Stall s | MB | Mount, no prefetch s | Handles, no prefetch s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| widefield_response.first | 3.50 | 22.00 | 17.20 | 543 | 11.15 | 6.90 | 543 |  |  |
| spike_waveforms.first | 2.62 | 95.38 | 89.06 | 754 | 67.02 | 61.13 | 269 |  |  |
| lfp_spectra.first | 4.75 | 17.37 | 11.16 | 287 | 10.76 | 5.34 | 287 |  |  |
| cell_tuning.first | 2.60 | 68.75 | 61.15 | 237 | 68.88 | 62.47 | 237 |  |  |
| widefield_response.subject | 3.51 | 22.45 | 16.19 | 501 | 11.75 | 6.35 | 501 |  |  |
| motion_correction.first | 3.36 | 33.60 | 23.07 | 926 | 32.19 | 24.83 | 945 |  |  |
| ecog_band_power.first | 4.22 | 11.79 | 10.25 | 200 | 9.69 | 8.34 | 199 |  |  |
| spike_waveforms.parameter | 2.31 | 79.27 | 72.20 | 966 | 55.55 | 49.65 | 290 |  |  |
| cell_cutouts.first | 4.35 | 20.53 | 13.55 | 390 | 17.77 | 10.57 | 417 |  |  |
| lfp_spectra.subject | 4.50 | 16.38 | 10.59 | 293 | 12.18 | 5.63 | 293 |  |  |
| cell_tuning.rerun | 2.20 | 4.26 | 0.14 | 237 | 3.26 | 0.08 | 237 | 66.68 | 71.21 |
| noise_levels.first | 2.98 | 19.60 | 14.67 | 213 | 18.82 | 14.23 | 213 |  |  |
| widefield_response.rerun | 3.30 | 4.79 | 0.08 | 543 | 5.79 | 0.09 | 543 | 22.57 | 12.53 |
| motion_correction.subject | 2.92 | 37.53 | 27.09 | 1138 | 34.66 | 27.25 | 1197 |  |  |
| ecog_band_power.parameter | 5.02 | 8.31 | 6.85 | 328 | 7.83 | 6.61 | 326 |  |  |
| cell_cutouts.subject | 4.60 | 21.09 | 14.24 | 454 | 14.38 | 9.14 | 526 |  |  |
| lfp_spectra.edited | 4.82 | 6.05 | 0.11 | 287 | 5.25 | 0.13 | 287 |  |  |
| cell_tuning.subject | 3.08 | 67.05 | 59.34 | 252 | 65.60 | 59.14 | 252 |  |  |
| noise_levels.parameter | 3.50 | 19.59 | 14.00 | 224 | 17.80 | 13.19 | 222 |  |  |
| ecog_band_power.rerun | 3.54 | 6.15 | 0.16 | 203 | 4.05 | 0.08 | 257 | 9.75 | 9.41 |
| widefield_response.edited | 3.14 | 4.77 | 0.31 | 496 | 3.94 | 0.22 | 496 |  |  |
| cell_cutouts.rerun | 4.25 | 6.05 | 0.00 | 231 | 5.17 | 0.00 | 239 | 20.23 | 14.44 |
| spike_waveforms.version | 2.47 | 18.10 | 12.55 | 660 | 9.78 | 5.65 | 278 | 104.22 | 68.51 |
| motion_correction.version | 2.78 | 6.37 | 0.35 | 876 | 6.83 | 0.63 | 902 | 76.81 | 72.57 |

| | Seconds | Total slowdown | Median | Worst |
| --- | --- | --- | --- | --- |
| Mount | 617.2 | 7.32 | 4.66 | 36.4 |
| Handles (local: 87.0 s in that pass) | 500.1 | 5.75 | 3.00 | 27.1 |

Reruns of the scattered-read analyses against `--no-prefetch`: `cell_tuning` (64 KiB reads) 15.6 times faster through
the mount and 21.9 through handles, `widefield_response` (4 MiB reads) 4.7 and 2.2, `cell_cutouts` (Zipf) 3.4 and 2.8.

## Against later commits

The whole mix through the mount on `wan`, alternately, three passes each, on a 32-core machine that ran nothing else:

| Commit | Seconds | Local seconds | Slowdown |
| --- | --- | --- | --- |
| `49bd4bd`, the baseline | 557.4, 566.9, 561.5 | 74.2, 73.5, 72.8 | 7.52, 7.71, 7.71 |
| `db0528e`, with all predictors | 134.6, 131.0, 153.5 | 72.0, 79.1, 78.1 | 1.87, 1.66, 1.96 |

The benchmark's local pass precedes Pinch's by a minute or two, and the host's speed changes within that time: one
analysis took 1.6 to 6.2 s locally in twenty alternating trials on four machines. Interleaving each run with its local
counterpart would make the ratios steadier.

## Each run without prefetch

Seconds on `wan`, concurrent: `--systems mount-no-prefetch handles-no-prefetch`, and `--systems mount --pinch PATH` with an
installation of commit 49bd4bd, which had only replay. `--no-prefetch` also leaves connections cold.

| Run | Mount, no prefetch | Handles, no prefetch | Baseline, mount |
| --- | --- | --- | --- |
| widefield_response.first | 26.4 | 14.4 | 23.1 |
| spike_waveforms.first | 121.9 | 77.3 | 90.0 |
| lfp_spectra.first | 23.2 | 15.1 | 16.7 |
| cell_tuning.first | 67.8 | 68.2 | 66.4 |
| widefield_response.subject | 21.2 | 11.8 | 20.7 |
| motion_correction.first | 75.1 | 73.0 | 30.2 |
| ecog_band_power.first | 10.1 | 9.0 | 9.7 |
| spike_waveforms.parameter | 101.5 | 60.7 | 74.7 |
| cell_cutouts.first | 20.8 | 14.4 | 19.9 |
| lfp_spectra.subject | 16.7 | 10.8 | 16.0 |
| cell_tuning.rerun | 66.5 | 66.5 | 4.2 |
| noise_levels.first | 19.8 | 18.9 | 19.6 |
| widefield_response.rerun | 23.5 | 12.0 | 4.6 |
| motion_correction.subject | 90.9 | 88.1 | 35.8 |
| ecog_band_power.parameter | 12.6 | 11.8 | 8.3 |
| cell_cutouts.subject | 20.1 | 14.3 | 20.5 |
| lfp_spectra.edited | 16.9 | 10.6 | 4.9 |
| cell_tuning.subject | 69.9 | 69.8 | 66.2 |
| noise_levels.parameter | 19.7 | 18.7 | 18.9 |
| ecog_band_power.rerun | 9.8 | 8.9 | 4.7 |
| widefield_response.edited | 18.8 | 9.9 | 4.3 |
| cell_cutouts.rerun | 19.5 | 13.1 | 7.1 |
| spike_waveforms.version | 112.1 | 67.4 | 18.1 |
| motion_correction.version | 77.1 | 70.1 | 7.5 |
| Total | 1,062 | 835 | 592 |

The best peer's seconds for each first run, concurrent:

| Analysis | `lan` | `narrow` |
| --- | --- | --- |
| widefield_response | 9.1 rclone | 18.5 rclone |
| spike_waveforms | 12.2 fsspec | 55.9 remfile |
| lfp_spectra | 5.5 rclone | 8.2 rclone |
| cell_tuning | 11.5 fsspec | 20.4 fsspec |
| motion_correction | 13.5 remfile | 17.9 remfile |
| ecog_band_power | 3.6 icechunk | 4.6 icechunk |
| cell_cutouts | 7.1 obstore | 13.3 fsspec |
| noise_levels | 7.3 fsspec | 18.0 remfile |
| Total | 70 | 157 |
| Pinch in a separate invocation: mount, handles | 52, 42 | 80, 67 |
