# Where the mix's slowdown goes

**Problem.** Many runs took 1 to 2 s longer than their local time plus their stall, also through handles. Figures are
measured over the emulated `wan` link unless marked simulated. "Busy" means a machine with a load average of 20 to 80.

## The breakdown

The analysis's own `getrusage` at exit, minus the local run's, on a machine that ran nothing else (seconds a run):

| Part | Handles | Mount |
| --- | --- | --- |
| Stall of a first run | 0.3 to 0.7 | 0.3 to 1.1 |
| Launch and exit | 0.3 to 0.5 | 0.35 |
| More user time in the analysis | 0 to 0.6 | 0.1 to 0.8 |
| More system time | 0, but 0.3 for `motion_correction` | 0, but 0.3 to 0.5 with mmap and `motion_correction` |
| The rest: FUSE round trips, and the wait before the agent sees a miss | 0, but 0.7 for `motion_correction` | 0.3 to 1.2 |

- `motion_correction` takes twice the page faults on Pinch. That is not the arena or reclaim: on the *local* copy, four
  spellings of the same directory gave 80, 106, 174 and 230 thousand faults. The path's length changes the heap's layout,
  and so how often glibc trims it. `ecog_band_power` gains from the same effect. Setting malloc's thresholds for the
  analysis would speed it up for reasons that have nothing to do with Pinch, so that was not done.
- The additional user time is **unexplained**, and follows the host: one local run took 2.7 or 4.6 s by turns. The guess was contention for the host's cores and cache, but four processes
  that hash memory and wake every 0.5 ms slowed the local `cell_tuning` by only 1% (2.17 to 2.21 s, 6 runs each).
  Importing `pinch` accounts for under 0.1 s.
- The two random runs stall 21 s in all, which is 0.27 of the total slowdown. With launch (0.10), that leaves 0.03 of
  the target's 0.4 for everything else.

## The agent's CPU

Timers around each layer, for a replay of 543 MB (busy): receiving and decrypting 48%, hashing 13%, the copy into the
arena 12%, **the scheduler 10%**, predictors 3%. The earlier estimate of 35% for the scheduler was wrong, so ranges in
place of blocks would gain a tenth at most, and were not built.

| Tried (busy, side by side) | Result |
| --- | --- |
| Poll the access logs every 10 ms instead of 2 while nothing misses | `cell_tuning` 1.48 and 1.61 s to 1.27 and 1.36; none for large reads. Kept |
| `SO_RCVLOWAT` of 128 or 256 KiB | Half the read events, no less CPU, and 0.4 s more stall |
| 32-block transfers and batched spills | No less CPU, and more wake-ups |

## Stalls

All changes together, through the mount, three alternating passes on a machine that ran nothing else:

| Run | Stall before, s | After |
| --- | --- | --- |
| `spike_waveforms.version` | 2.02 to 2.20 | 0.73 to 0.76 (1.23 later, on new data) |
| `cell_cutouts.subject` | 0.59 to 0.83 | 0.42 to 0.51 (0.76 later, after its first run's trace) |
| `spike_waveforms.first` | 1.14 to 1.20 | 1.00 to 1.20 |
| `cell_tuning.first` | 0.23 to 0.32 | 0.22 to 0.30 |
| Wall time of these and one rerun | 24.1 to 25.2 | 21.8 to 23.6 |

| Change | Gain by itself |
| --- | --- |
| Trusted plans see every read. Before, replay hid 92% of the reads from the index plan, which never earned a window | New version: stall 2.2 to 1.2 s (busy) |
| Two recent unexplained jumps start inference during a replay, instead of three in a row | The same run: 1.2 to 0.55 s (busy; with the run-length change below) |
| In a box alignment, a row whose cell was read long ago counts as skipped. Once every cell had been read, any stretch of rows fitted, and the position jumped | Six subjects, simulated: stall 2.75 to 2.02 s, 12% fewer blocks |
| A following index plan cancels scans | Simulated unused prefetch: `lfp_spectra` 28 to 22%, `cell_tuning.subject` 12 to 7% |
| The directory predictor | One to three round trips on a first run; simulated, 0.02 to 0.03 s for `lfp_spectra` and `cell_tuning` |
| A new group's forecast starts with the credit of earlier groups | `spike_waveforms`, simulated, with the directory predictor: 0.55 to 0.44 s |
| A read within the last block extends its run, which predicts the tail of a buffered read | `noise_levels` through the mount stalls 10.6 s like handles, instead of 11.0 to 11.1 in an earlier pass |
| A weak fit that predicts nothing does not replace a forecast | Seen in logs; no measurable gain |
| Transfer plans restart from a token bucket for each kind of file, and a plan without credit buffers 64 entries | 300 random chunk files (busy): 3.0 to 4.8 s before, 1.5 after, as without prefetch |

What failed, or was not built:

- Not counting cached entries against a plan's credit. The Zipf run's window looked too short, but the cause was the lost
  position, and a longer window only raised its waste from 26 to 35% (simulated).
- Letting a box alignment end at a predicted visit: stall 0.61 to 1.05 s on the worst subject (simulated).
- Crediting `extent` plans 8 blocks for each avoided miss: 5 fewer misses in two of three mmap runs, and no less stall.
  Each change of unit still costs about four round trips there.
- Filling the idle cache with part of a randomly read file. It would hit 12% of `noise_levels`' reads, an estimated 1 s a run,
  for more than twice the bytes. It was built later ([random-reads.md](random-reads.md)).
- `ecog_band_power` still streams whole shards, 44% unused. Its stride is regular in the chunk grid but not in compressed
  bytes, and inference starts only after an index is read.

## Plan flags

Each removed alone, simulated over the 64 traces (stall 70.2 s, 311,400 blocks):

| Removed | Stall s | Blocks | Decision |
| --- | --- | --- | --- |
| Suppressing redundant plans | 70.1 | 311,400 | Removed |
| Hiding reads above 90% coverage | 69.8 | 314,000 | Kept: with both removed, `widefield_response` fetches 4% more |
| Pausing idle plans | 80.0 | 302,000 | Kept |
| Slower growth for inaccurate sources | 70.1 | 311,900 | Kept for dask, whose trace is not among these ([predictors.md](predictors.md)) |
| Waiting for the disk tier | 70.2 | 311,400 | Kept: the simulated disk never falls behind |

## The release check

Through the mount, alternately, on new data and a machine that ran nothing else:

| Commit | Seconds | Local s | Slowdown | Stall s |
| --- | --- | --- | --- | --- |
| 679d802 | 137, 148, 139 | 77, 84, 77 | 1.78, 1.76, 1.81 | 28.9 to 29.7 |
| 0dbaf79 | 125, 131, 126 | 76, 78, 75 | 1.65, 1.69, 1.69 | 26.6 to 27.4 |

The later stalls also count the time before the agent sees a read ([transport.md](transport.md)). Of the 13 s, by the medians of each run:
`motion_correction` 3.6, `spike_waveforms` 2.1 and `noise_levels` 1.6; the other 16 runs gained 0.3 s each on average, of which a shorter launch
is 0.07. The changes were not timed one by one on a quiet machine: [launch.md](launch.md), [mount.md](mount.md) and
[random-reads.md](random-reads.md) have each one's gain on a busy one.

What was tried next on the mix gained about 1% or less, which is below the noise: the agent's CPU and the time of a miss (transport.md).
Analyses outside the mix were slower by factors of up to 17, so the remaining work went there ([interleave.md](interleave.md),
[unseen-workloads.md](unseen-workloads.md)).

The lead over the peers read 2.5 and 2.8 with a local time of 90 s, and then 2.2 and 2.5 with 108 s. The peers mostly wait for the
network, so a slower CPU costs them little. It was not measured again at the former speed.
