# Undoing the prefetch regression

## The problem

Three fixes doubled the time of first runs ([cost-of-fixes.md](cost-of-fixes.md)): the prediction process waited for 42 MiB of reads on a small worker, open-ended
plans could pin a twelfth of what the run had read, and a wasted block cost as much credit as a used one earned. [The account](time-account.md) added a fourth cause: the disk tier.

## Conditions

All times are measured over the emulated `wan` link with `benchmarks.main_job`, 8 storage nodes, `day` at scale 0.25 and `real` at 0.125. Every output matched.
**Each figure is one pass, on a machine with a load of 20 to 100.** Builds were not alternated three times. Local times drifted by up to 2 times, so compare stall seconds, and take
differences below a fifth as noise. Experiments had 3 or 4 worker CPUs and often shared the cluster's CPUs with another experiment.

## Result

"Before" is 7109eb2. "After" is 0ef921a, and for the new seed ec276f5's predictors on that commit. **Both include eleven commits that make lookahead more general,** which probably explain much
of the idioms' gain, and that of `train_decoder` (4.3 to 1.5).

| Suite | Slowdown: before | After | Stall s: before | After | GB fetched: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `day` | 1.98 | 1.53 | 38.1 | 15.0 | 3.80 | 3.08 |
| `day`, seed 7741 | 2.13 | 1.55 | 47.2 | 14.5 | 3.75 | 3.01 |
| `idioms --short`, on CPUs shared with tests | 2.49 | 1.90 | 81.4 | 22.8 | 3.47 | 2.88 |
| `real` | 2.80 | 2.52 | 141 | 88 | 14.1 | 12.9 |
| `real`, seed 7741 | | 2.28 | | 84 | | 13.3 |
| `layout`, on CPUs shared with tests | 2.89 | 2.50 | 32.6 | 19.1 | 2.82 | 2.45 |

The goal of 1.3 is not reached. `unit_waveforms` is now two thirds of `real`'s stall, and its rerun did not improve (4.5 to 4.8). The worst run of `day` fell from 8.4 to 2.8.

Against `--no-prefetch`, 11 runs were compared, and each was faster with prefetch: the first runs of `day` on `narrow` (1.68 against 5.38), and the three idioms without a sequence (2.76 against 6.47).
`real`, `layout` and `lan` were not compared.

## Each change

Stall seconds. "First runs" are the 8 first runs of `day`, which stalled 18.3 s before.

| Change | Evidence |
| --- | --- |
| Prediction starts at launch, beside a tier that is smaller from the start | Alone: first runs 18.3 to 10.4. `spike_waveforms` 7.5 to 0.6, `noise_levels` 2.8 to 0.4. `cell_cutouts` lost, 2.8 to 4.3, since its working set left the memory tier |
| The decoder's reads count as used | Alone: `channel_epochs` 16.4 to 1.5, against 2.5 before either change |
| Wide windows and cheaper waste on a quiet cluster, with batched disk jobs and a first version of disk prefetch | `motion_correction` 2.3 to 0.5, `cell_tuning` 1.3 to 0.9. They were not separated |
| Windows may use the reserve that no demand has needed, and a loaded block keeps its disk slot | `lfp_spectra` 0.8 to 0.4: memory pressure left it 204 slots, of which 108 were reserved or recent. With the row above, first runs stall 5.9 |
| An edited script trusts its trace | Its two runs: 1.2 to under 0.1, with the other changes |
| Plans load the disk tier ahead, and a wait for it counts as a miss for lookahead | `pair_correlations` waited 944 times without the second part and 274 to 294 with it, for 8.0 and 5.9 to 7.1 s. No gain on the first runs (5.9 and 6.1) |
| Duplicate replays end, and so does that of the run's own trace beside proven lookahead | Not separated from the row above. The log showed three identical plans in reruns of pools |
| A plan that continues another buffers only as much as its own progress pays for | Alone: `cell_cutouts` 2.3 to 1.9, median wait 16 to 10 ms. Buffering had been a third of the agent's CPU time there |
| Chunks of random reads are retained after 16 reads on a quiet cluster, not 64 | Alone: `unknowable_dense` 4.1 to 2.5, `clips_drawn_in_loop` 4.7 to 3.9, `unknowable_sparse` 7.0 to 7.2, for the same bytes |
| A wasted block of the run's own earlier pass is cheaper on a quiet cluster | Not measured alone, and not on `mne_epochs`, for which it was proposed |

## Memory

The tier gives 30 MiB to the disk tier at the start, which replaces `MemoryShare`'s suspensions. After 300 reads of 256 KiB in 256 MiB, one allocation, with the agent running:

| Runs with an OOM kill, of 4 | 160 MiB | 170 | 180 | 190 | Seconds |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 0 | 0 | 4 | 4.8 to 6.9 |
| Prediction at launch | 0 | 0 | 0 | 4 | 1.1 to 2.2 |

**A run that has read little does take more memory than before.** It has no full tier to pay with. The test that allocates 184 MiB after 20 MiB of reads, with the agent stopped, held 73 to 74 MiB
with the process and a tier of 7 MiB, and was killed 6 times of 6. It had passed twice, so its margin was nil. Where the round trip is below 0.5 ms, misses are cheap, and the process now waits until the tier can pay.
**That test runs on loopback, so it does not cover real networks,** where such an allocation no longer fits. Only a cache that the kernel can reclaim would close the gap.

Other costs: a budget below 48 MiB without a disk tier no longer leaves 6 MiB to the other processes. Moving them to a new disk tier made 24 MiB in a budget of 32 fetch 102 MiB.
Below 1 GiB, a worker without scratch space has no prediction process, and one with several datasets has one at a time. The process's growth beyond 24 MiB is left to `MemoryPressure`.

## The slow outcome of `channel_epochs`

The guess had been that a density stream starves the reads of the HDF5 chunk table of link time. It was the waste limit. The table's nodes are prefetched for the prediction process, and the analysis reads few
of them. Once the stream had evicted more of them than the analysis had read, they shared the allowance that the stream had overdrawn by 4,000 blocks. Every read of the decoder then timed out after 2 s.
An earlier start of the process only changed which came first.

## What is a quiet cluster

| Signal | Verdict |
| --- | --- |
| The latency of transfers | No. Load inflates it, which would make bytes cheaper in a storm. It also made the tier grow on loopback |
| Redirects to peers | They start only once the nodes are overloaded |
| **A replica's recent admissions, and the kernel's lowest round trip** | Chosen. It costs no message, and at most four runs for each replica get wide windows at a study's start |

It is decided once, at the admission, and knows nothing of the storage nodes' load. A study start was not measured with it. The tests for storms and shards are unchanged: simulated runs are not quiet, and loopback's round trip is worth less than a block.

## Tried, and not kept

| Attempt | Result |
| --- | --- |
| No chunk density | First runs: 6.1 with and without. `unit_waveforms.first` had 17 s of unpredicted stall instead of 6 to 11, in a pass with other changes too. It stays |
| 3 MiB of padding for each connection | No visible gain, in the same pass as the ablation above |
| No disk tier in `real` | `unit_waveforms.rerun` 22.8 to 18.0 for twice the bytes. The disk waits became late fetches |
| Every predictor may search after a wait for the disk | First runs 5.9 to 8.9. Chance alignments with the run's own trace pinned the whole memory tier |
| Prefetch drops victims instead of waiting for spills | `population_svd` 10.0 to 5.9 and `unit_waveforms` 45.7 to 38.9, but `test_prefetch_from_a_slow_disk_tier_drops_no_block` forbids it |
| A switch interval of 0.3 ms, for the disk threads | No gain: `cell_cutouts` 2.3 and 2.9 |
| Two fetch processes in `real` | No gain on four analyses |
| One density stream for each reader | `unit_waveforms.first`: 6.75 times the local time, and 6.61 without |
| 384 instead of 64 blocks loading from disk | Both runs of `unit_waveforms`: 48.8 and 48.9 |
| At least three round trips' blocks in flight | `population_svd` and `whiten_probe`: 9.0, and 8.3 without |

## Wrong guesses

- **"Predicted but not requested" is not mainly a lack of credit.** In a log of each miss, many such blocks were named only by a scan to the end of the file that had long lost its credit.
- **Waits for the disk tier are largely waits for the agent.** In `unit_waveforms.rerun` it was busy all the time, and saw a miss 20 to 50 ms after it happened. In `cell_cutouts`, a job of 12 blocks took
  0.4 ms of CPU time in its thread, but 10 to 16 ms from submission to completion, of which 6 were outside the thread. Policy does not cure that.
- `whiten_probe` once fell from 5.4 to 0.7, which looked like a gain of disk prefetch, and then like one from the trace of `detect_spikes`. It stalled 0.6 to 0.9 s in all four passes without an earlier run of
  `unit_waveforms`, and 4.2 to 6.2 s in all five with one, which reads the same file. That unrelated trace is the likely cause, also before these changes. It is open.

## Untried, in order of expected gain

1. The agent's CPU time. It is saturated in `unit_waveforms` (2/3 of `real`'s stall): misses are seen 20-50 ms late. It needs extents; Plan.extend is the largest Python cost.
2. A cache that the kernel can reclaim (one mapped scratch file). It closes the memory gap above, and `cell_cutouts`' disk waits (a third of the day's remaining stall) go with the 26 MiB tier.
3. Profile `whiten_probe` after `unit_waveforms`: an unrelated trace of the same file seems to cost 4 s.
4. Random reads keep run-length scans alive with credit (`train_decoder`: 38 plans, hundreds of pinned blocks). Credit only matches that continue a retired entry.
5. Prefetch that drops victims rather than wait for spills gained in `real`, but a unit test forbids it. Decide by the measured speed of the disk.
6. Rent or buy for whole files, priced by `LinkEstimate.spare_blocks`. Renew `is_quiet` during a run, from the storage nodes' load.
7. `unrequested` in the account includes blocks that only a scan without credit names. Count those as unpredicted.
8. Hdf5Decoder._load_table never retries after one failed read.
