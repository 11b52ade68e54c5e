# Benchmark figures of earlier commits

Unless stated, these are of commit c6fd7c8, which has neither lookahead nor the cache tier, measured over emulated
links on a 32-vCPU AMD EPYC virtual machine: 20 GB on 16 storage nodes, a worker of 256 MiB and a 128 MiB budget. The same 24 local runs take 68 to
125 s there. A slower CPU hides more of the network, which lowers slowdowns and the lead over the peers, so each figure has its local time.

## The day's mix

`python -m benchmarks.run --systems mount handles --seed 6180`, one pass each. The four *concurrent* rows ran at once, on 8 CPUs each.

| Conditions | Local s | Mount: s | Slowdown | Median | Handles: s | Slowdown | Median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `wan`: 20 ms, 5 Gbit/s | 95, 97 | 149 | **1.57** | 1.42 | 131 | **1.35** | 1.22 |
| `wan`, `--storage-nodes 200` | 77, 68 | 125 | 1.63 | 1.42 | 105 | 1.54 | 1.31 |
| `wan`, `--budget 48MiB`, concurrent | 80, 71 | 141 | 1.76 | 1.48 | 111 | 1.56 | 1.30 |
| `wan`, `--budget 800MiB`, concurrent | 85, 70 | 135 | 1.59 | 1.47 | 107 | 1.53 | 1.29 |
| `--link lan`: 1 ms, 10 Gbit/s, concurrent | 82, 73 | 118 | 1.44 | 1.39 | 95 | 1.29 | 1.24 |
| `--link narrow`: 20 ms, 1.25 Gbit/s, concurrent | 83, 72 | 166 | 2.00 | 1.59 | 146 | 2.02 | 1.63 |
| Real machines, 20 ms apart (`--config`, 4b34cdf) | 86, 80 | 157 | 1.83 | 1.61 | 136 | 1.70 | 1.32 |

On `wan`, stalls total 28 to 30 s with 16 or 200 nodes, of which 20 to 21 s are the two runs of `noise_levels`: they read at random, so most
reads cost a round trip. The real machines were an 8-core worker, 16 2-core storage nodes and 3 replicas, all virtual, on a network that is
tunnelled through their cores and is slower than `wan`.

### Against the peers

One invocation for each analysis, with the peer that the table of runs names:
`--runs ANALYSIS --systems mount handles PEER --peer-configurations NAME`.

| Commit | Local s | Best peer within the budget, s | Mount s | Lead | Handles s | Lead |
| --- | --- | --- | --- | --- | --- | --- |
| c6fd7c8, two invocations at a time on 16 CPUs each | 82 to 85 | 377 | 135 | **2.8** | 119 | **3.2** |
| 7b561e3, while the host was slower | 100 to 110 | 372 | 172 | 2.2 | 149 | 2.5 |

The rows differ mostly by the host's speed: Pinch's slowdowns were 1.60 and 1.46 in the first, and 1.59 and 1.35 in the second. Tests also
ran on two CPUs during the first. The peers' best times on other data total 344 s, which would make its leads 2.5 and 2.9. With its disk
cache, which grows to 1.1 GiB under a 128 MiB limit, rclone lowers the best peer's total by about a third. JuiceFS, which may be faster, was
not measured.

### Each run

![Slowdown of each run](slowdown.svg)

The `wan` pass above. Each interface has seconds, stall seconds, bytes fetched over Belady's, and the unused share of those bytes. The
best peer is from the comparison above. Its choice, and the last column, are from earlier invocations over all configurations, on other data.

| Run | Local s | Mount s | Stall | Bytes | Unused | Handles s | Stall | Bytes | Unused | Best peer within the budget, s | rclone with its cache, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| widefield_response.first | 4.1 | 5.8 | 0.21 | 1.10 | 6% | 5.3 | 0.19 | 1.10 | 6% | 11.2 rclone |  |
| spike_waveforms.first | 3.3 | 5.6 | 0.74 | 1.33 | 14% | 4.4 | 0.69 | 1.17 | 5% | 46.6 rclone | 12.8 |
| lfp_spectra.first | 5.4 | 6.3 | 0.54 | 1.16 | 8% | 6.5 | 0.52 | 1.16 | 8% | 7.7 rclone |  |
| cell_tuning.first | 2.4 | 3.9 | 0.39 | 1.23 | 13% | 3.8 | 0.36 | 1.25 | 14% | 17.2 fsspec | 5.5 |
| widefield_response.subject | 3.2 | 5.2 | 0.24 | 1.07 | 3% | 3.9 | 0.26 | 1.06 | 3% | 7.8 rclone |  |
| motion_correction.first | 4.2 | 6.4 | 0.59 | 1.19 | 4% | 6.4 | 0.82 | 1.20 | 5% | 13.9 fsspec | 8.7 |
| ecog_band_power.first | 3.8 | 4.9 | 0.12 | 1.14 | 2% | 3.0 | 0.19 | 1.18 | 6% | 4.4 icechunk |  |
| spike_waveforms.parameter | 3.6 | 5.9 | 0.62 | 1.32 | 13% | 4.3 | 0.64 | 1.20 | 6% | 43.7 rclone | 17.2 |
| cell_cutouts.first | 4.4 | 6.5 | 0.37 | 1.51 | 14% | 5.0 | 0.26 | 1.47 | 12% | 11.1 obstore |  |
| lfp_spectra.subject | 5.4 | 6.5 | 0.35 | 1.25 | 15% | 5.9 | 0.35 | 1.24 | 15% | 7.4 rclone |  |
| cell_tuning.rerun | 2.6 | 3.3 | 0.04 | 1.00 | 0% | 2.8 | 0.03 | 1.01 | 0% | 17.4 fsspec | 6.0 |
| noise_levels.first | 3.7 | 15.2 | 10.21 | 2.71 | 55% | 14.3 | 9.96 | 2.69 | 55% | 17.3 remfile |  |
| widefield_response.rerun | 5.2 | 5.5 | 0.08 | 1.01 | 0% | 5.3 | 0.00 | 1.01 | 0% | 10.9 rclone |  |
| motion_correction.subject | 4.3 | 6.9 | 0.84 | 1.25 | 10% | 6.2 | 1.18 | 1.25 | 9% | 14.9 fsspec | 10.2 |
| ecog_band_power.parameter | 4.9 | 5.0 | 0.05 | 1.12 | 5% | 3.4 | 0.18 | 1.11 | 4% | 5.3 icechunk |  |
| cell_cutouts.subject | 4.6 | 6.1 | 0.53 | 1.66 | 23% | 4.9 | 0.65 | 2.77 | 43% | 9.8 obstore |  |
| lfp_spectra.edited | 5.6 | 6.0 | 0.17 | 1.22 | 13% | 5.4 | 0.16 | 1.32 | 20% | 7.8 rclone |  |
| cell_tuning.subject | 3.0 | 4.0 | 0.33 | 1.14 | 6% | 3.9 | 0.38 | 1.18 | 10% | 16.9 fsspec | 6.2 |
| noise_levels.parameter | 3.5 | 14.8 | 10.05 | 2.70 | 55% | 15.1 | 10.68 | 2.73 | 55% | 17.1 remfile |  |
| ecog_band_power.rerun | 4.1 | 4.2 | 0.00 | 1.04 | 0% | 3.9 | 0.00 | 1.03 | 0% | 4.4 icechunk |  |
| widefield_response.edited | 3.2 | 4.5 | 0.17 | 1.27 | 19% | 4.0 | 0.15 | 1.28 | 18% | 8.1 rclone |  |
| cell_cutouts.rerun | 4.6 | 5.3 | 0.00 | 1.24 | 5% | 4.4 | 0.00 | 1.07 | 0% | 10.8 obstore |  |
| spike_waveforms.version | 3.0 | 5.7 | 0.80 | 1.26 | 17% | 4.1 | 0.57 | 1.13 | 3% | 51.4 rclone | 13.1 |
| motion_correction.version | 4.2 | 6.0 | 0.57 | 1.10 | 0% | 5.3 | 0.93 | 1.12 | 0% | 14.1 fsspec | 7.8 |

## First runs that still stall

`python -m benchmarks.run --mix layout --systems mount --storage-nodes 8`: three runs each at f9c8db5, on a busy machine. The predictors
were tuned on these analyses.

| Analysis | Stall s |
| --- | --- |
| Time series of single voxels of a mapped NIfTI file | 2.4 to 4.1 |
| Random regions of a Zarr 2 array; the same after a change of the seed | 2.2 to 2.3; 2.7 to 2.8 |
| 4,000 small HDF5 groups | 2.4 to 2.5 |
| Epochs of each channel, in HDF5 chunks of one channel | 1.6 to 1.7 |
| One channel at a time of a sharded Zarr 3 array | 0.8 |
| One slice at a time of a NIfTI series | 0.3 to 0.4 |

Orders that nothing predicts cost a round trip for most reads. In single runs (recorded at 20bb705), two shuffled epochs over 3,000 small files
that exceed the cache stalled 59 s, and 3,000 random SQLite lookups 25 s. Small reads cost time without a stall: a SQLite scan of 40,645 pages
takes 2.3 to 2.8 s against 0.1 to 0.2. `python -m benchmarks.patterns` simulates 43 synthetic first runs.

## Data path

`python -m benchmarks.data_path --directory /dev/shm`: medians of 3. `os.pread` reads from tmpfs here, which is slower than a disk
file system's page cache.

| | Measured |
| --- | --- |
| Verified fetch with TLS, one core: loopback; `wan`, which carries 600 | 468; 537 MB/s |
| Hit of 4 KiB, 64 KiB, 1 MiB by `os.pread` | 2.0, 15, 255 µs |
| The same through a handle | 5.3, 9.4, 63 µs |
| The same through the mount | 32, 63, 324 µs (3.2 GB/s) |
| `pinch run -- true`: loopback; `wan` | 0.22; 0.25 s |
| Memory besides the cache, all processes, without [index inference](index-inference.md) | 45 MiB (41 to 45) |

On a busy host, 7b561e3 fetched 314 to 343 MB/s, served 1.3 GB/s through the mount, and launched in 0.43 s.
In the mix, the allocated cache bytes, sampled from outside, reached at most 94.2% of the 128 MiB budget, and 98.3% of 800 MiB.
[scale.md](../docs/scale.md) has many workers.

`python -m benchmarks.large_worker --gibibytes 4 --passes 1` has eight readers, a 16 GB cgroup and the default budget. These
figures are over emulated links at e37ded1, from one run each. Handles, fsspec and Zarr read 6 GiB. CPU time includes all of
Pinch's processes on the worker. [journal/fetch-processes.md](../journal/fetch-processes.md) has the limits.

| | Rate | CPU s/GB | Target |
| --- | --- | --- | --- |
| Scan through the mount on `lan` | 822 MB/s | 5.8 | 750 MB/s: met. 2.5 s/GB: missed |
| The same on loopback | 894 MB/s | 4.9 | 1.2 GB/s: missed |
| Through handles; fsspec; the Zarr store on `lan` | 996; 878; 846 MB/s | 4.6; 3.7; 4.1 | |
| Random misses of 16 readers of the mount on `lan` | 1,587 a second | | 3,000: missed |
| One reader in 256 MiB on `wan`, three scans of 1 GiB | 264 to 298 MB/s | 4.3 to 4.7 | |

## Faults

On real machines at 7b561e3, with `benchmarks/cluster/node_loss.py` and 200 readers, none of which failed:

| Fault | Added stall, p99 |
| --- | --- |
| None | 0.30 s |
| A storage node is killed (3 trials) | 0.29 to 0.46 s |
| A storage node goes silent (3 trials) | 0.45 to 0.71 s |

The [promise checker](../checker/README.md) has these results. Each is of one run, and says nothing of faults that it did not draw.

| Commit | Check | Violations |
| --- | --- | --- |
| c6fd7c8 | 21 real machines with 104 storage nodes: 21,371 runs and 1,732 versions under 31 faults of nodes, among them power losses, partitions and replacements, and 7,216 faults of clients | None |
| bc439e5 | One busy machine, 4 storage nodes, all kinds of client. Two runs had 1,488,378 operations under 46 faults of nodes, of every kind | 2 in one run: a second cache after the kill of a mount server, which can no longer happen, and a replica that took 158 s to rejoin. No wrong byte or lost version |
| ffdf1d5 | One machine, 3 storage nodes: a rolling upgrade under load from 820a07a, and one from 585ef15 | None |

At 77abba8 it caught each of three builds without `fsync`. An independent checker, with rules for parts or all of 117 of the 137 documented promises, found no wrong answer or lost data at 7637453,
also on 36 storage nodes and through rolling upgrades from both releases: 5,895 commands and 66,106 reads under 98 faults. Its two violations are one [limit](../docs/semantics.md#limits): a rerun's lost reuse of the shared disk cache.
[journal/earlier-promise-checks.md](../journal/earlier-promise-checks.md) has the commands and seeds.

## Figures of older commits

These are from before 7b561e3: the first two were recorded at bc350cb, and the last at adb7e00. *Concurrent* figures here come from 9 to 15 invocations that shared the machine, which flatters them.

- With `--no-prefetch`, the mix takes 1,062 s through the mount and 835 s through handles (concurrent).
- The eight first runs take the best peer 70 s on `lan` and 157 s on `narrow`, Pinch's mount 52 and 80 s, and its handles 42 and 67 s
  (concurrent).
- When a metadata replica is lost, running jobs are unaffected, and new runs and publishes pause at most 1.3 s (real machines, 5 trials).

## Targets that c6fd7c8 missed

| Target | Measured |
| --- | --- |
| The mix in 1.4 times the local time | Missed through the mount. Handles met it in one of two passes (1.35 and 1.46) |
| The median run in 1.2 times | 1.35 to 1.42 through the mount, and 1.22 to 1.24 through handles |
| 3 times the best peer's speed | Missed through the mount. Handles met it in one of two comparisons |
| A recorded sequence within 1.1 times the floor plus 0.5 s | Of 8 runs through the mount and through handles, met by 4 and 5 on `wan`, 4 and 5 on `lan`, and 1 and 3 on `narrow`; missed by up to 3.2 s |
| Never slower than the best peer, and a quarter of its stall time | Both missed by `ecog_band_power.first` through the mount: 4.5 s against 4.4 for Icechunk |
| Without a trace, at most 1.1 times the bytes of a cache of whole chunks (simulated) | Missed by 3 of the 64 recorded traces, by up to 1.7 times. A reader of a third of a listing fetches 3.3 times its bytes |
| At most 2% of a recorded sequence's prefetch unused | Edited code and new versions leave up to 20% |
| A wrong trace costs at most 1.1 times the time | About 1.2 times, for Zarr regions under another seed |
| A recorded sequence within 1.2 times Belady's bytes (simulated) | Up to 1.5 at a budget of 4 MiB, of which tables take a quarter |
| A fetch rate that fills `wan`, and 1 GB/s on loopback | Both missed |
| 50 MiB besides the cache | Exceeded through the mount while index inference runs |
| Launch in 0.25 s plus 5 round trips, and 2 GB/s through the mount | Missed on a busy host |
| At most 0.25 s of added stall when a node is killed | Missed, though the measure's own noise is as large |
