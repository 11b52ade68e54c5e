# The second mix

## Problem

The predictors were developed against the day's mix, so its figures cannot show that they generalize. The
second mix (`benchmarks/second_mix/`) was written without reading the predictors, the scheduler, or the first
mix's analyses and dataset writers. It runs MNE, pynwb, SpikeInterface, xarray with dask, nibabel, tifffile and
`sha256sum` by path. `benchmarks/README.md` at 9fa215b lists the analyses.

## First measurement, untuned

Product at commit `1d92f56`, mix at `e9ee38c`, rclone 1.73.3. One pass over the emulated `wan` link, starting
with no traces; 16 storage nodes on tmpfs, a 1 GiB memory limit, a 128 MiB budget and the default `--max-fetch`.

```sh
python -m benchmarks.run --mix second --link wan \
    --systems mount rclone rclone-cache --peer-configurations "4M x 8 streams" 512k \
    --data-directory DATA --cluster-directory CLUSTER --pinch PINCH --rclone RCLONE
```

| System | Seconds | Total | Median | Worst | Load average during the pass |
|---|---|---|---|---|---|
| Local copy | 91.8 | 1.00 | 1.00 | 1.00 | 24 to 37 |
| Pinch mount | 117.6 | **1.28** | 1.22 | 2.38 | 23 to 40 |
| rclone without a disk cache, the better of two configurations | 402.2 | 4.38 | 2.71 | 12.17 | 12 to 36 |
| `rclone-cache`, whose cache grew to 703 MiB | 139.3 | 1.52 | 1.33 | 2.25 | 9 to 16 |

Every run on Pinch printed the local copy's digest and stayed within its budget. The columns Pinch, rclone and
rclone-cache are slowdowns. The four columns after Pinch are from its report; *read* counts distinct blocks,
and *unused* is unused prefetch as a share of fetched bytes.

| run                         | local s | Pinch | stall s | read MB | fetched MB | unused | rclone | rclone-cache |
| --------------------------- | ------- | ----- | ------- | ------- | ---------- | ------ | ------ | ------------ |
| oddball_erp.first           | 8.56    | 1.20  | 0.52    | 40      | 104        | 60%    | 5.69   | 2.14         |
| direction_maps.first        | 4.56    | 1.57  | 0.74    | 144     | 214        | 31%    | 1.75   | 1.64         |
| detect_spikes.first         | 6.22    | 1.43  | 1.14    | 231     | 325        | 24%    | 12.17  | 1.24         |
| seed_connectivity.first     | 4.19    | 1.64  | 2.68    | 171     | 265        | 4%     | 1.81*  | 1.45*        |
| regional_alff.first         | 7.01    | 1.31  | 1.54    | 235     | 919        | 74%    | 5.18   | 1.79         |
| oddball_erp.subject         | 8.75    | 1.12  | 0.44    | 42      | 88         | 50%    | 5.45   | 2.16         |
| unit_templates.first        | 6.58    | 1.26  | 1.74    | 41      | 269        | 84%    | 1.65   | 1.14         |
| register_plane.first        | 4.02    | 1.23  | 0.58    | 144     | 342        | 57%    | 3.32   | 1.30         |
| direction_maps.subject      | 5.48    | 1.09  | 0.68    | 146     | 206        | 27%    | 1.31   | 1.06         |
| seed_connectivity.parameter | 6.27    | 1.15  | 3.25    | 198     | 579        | 34%    | 1.09*  | 0.97*        |
| detect_spikes.subject       | 6.28    | 1.16  | 0.42    | 230     | 272        | 9%     | 10.56  | 1.26         |
| regional_alff.rerun         | 6.04    | 1.19  | 0.00    | 235     | 235        | 0%     | 5.62   | 1.91         |
| register_plane.parameter    | 3.81    | 1.49  | 0.74    | 144     | 262        | 44%    | 3.83   | 1.33         |
| checksum_eeg.first          | 2.39    | 2.38  | 0.62    | 606     | 608        | 0%     | 2.10   | 2.25         |
| unit_templates.rerun        | 6.73    | 1.08  | 0.14    | 41      | 45         | 9%     | 1.78   | 1.06         |
| direction_maps.edited       | 4.93    | 1.21  | 0.19    | 141     | 165        | 13%    | 1.63   | 1.33         |

\* These failed in the pass, by a fault of the harness: nginx's `autoindex` omits dotfiles, so rclone saw no
Zarr 2 metadata. They were measured again after the fix (`fd0d19c`), with `--runs seed_connectivity`, while
the rclone pass was still running. The table and the totals divide those times by the pass's local times. Against
the local times of their own invocation (3.36 and 4.21 s), rclone has 2.26 and 1.63, and `rclone-cache` 1.81 and 1.45.

## Limits of this measurement

- Other work shared the 32 cores: `uptime` gave 13.9 at the start and 9.3 at the end. The local time of one run
  varied by up to half between invocations (`seed_connectivity.parameter`: 4.21 to 6.27 s), so single rows are
  noisy. `rclone-cache` ran under less load than the local copy and Pinch, which favors it.
- Imports and computation take much of each run, which lowers every system's slowdown.
- One earlier pass on `lan` checked the digests. After it, `oddball_erp` went from four subjects to three,
  because it took 8 to 10 s locally. Nothing else in the mix changed.

## Observations

The causes were not investigated.

- Pinch fetched 4.90 GB for 2.79 GB of distinct blocks, and 36% of the fetched bytes were unused prefetch. The
  share is highest in first runs that read sparsely: `unit_templates`, `regional_alff`, `oddball_erp` and
  `register_plane`.
- `seed_connectivity`, where three threads make several passes over more than the budget, stalls longest: 5.9 s
  of the mix's 15.4 s. Without a disk cache, rclone was faster in its second run (6.85 s against 7.23 s).
- `checksum_eeg` took 3.3 s longer than on the local copy, but reports only 0.62 s of stalls. It was also slow on
  `lan` (1.97, with 0.10 s of stalls), so most of its cost is not waiting for fetches. rclone was faster.
- `regional_alff.rerun` never stalled and still had a slowdown of 1.19.
