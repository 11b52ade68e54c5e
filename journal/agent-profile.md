# Where the agent's CPU time goes on the real worker

## The problem

The agent is half of the CPU time that Pinch adds on the real worker: about 4.5 s for each GB read in the short form, and 3.5 at scale 0.375. The target for all of Pinch is 2.
**The changes here save about 7% of the agent in scans, and nothing measurable in the suite. The targets are not reached.**

**Conditions.** Emulated `wan`, 8 storage nodes, 4 worker CPUs, no traces, and CPython 3.11 without profile-guided optimization. *Busy* figures are from a 32-vCPU EPYC at a load of 60 to 140,
at scale 0.375 with direct I/O, with the cluster on the worker's CPUs and two more. Equal runs differ by 10% there, and also on the *quiet* machine, which ran four clusters at once.

## The account

Busy, nine first runs at about f591d698: 192 added CPU s, of which the agent had 98, the mount 42 and prediction 14. A timer signal sampled the main thread's Python stack and native address.
It covers 77 s. The disk threads took 7 to 14% in four further runs. The sampler misses the rest, probably short wake-ups.

| Share of the main thread, % | Eight runs | `unit_waveforms` |
| --- | --- | --- |
| Receiving: TCP, TLS and two copies | 15 | 9 |
| Hashing fetched and loaded blocks | 8 | 5 |
| Heads, responses and the end of transfers | 13 | 16 |
| Starting transfers | 8 | 12 |
| First touch and release of the memory tier | 5 | 1 |
| Observing reads | 17 | 23 |
| Plans, windows and victims | 14 | 17 |
| Disk jobs, without hashes | 7 | 8 |
| Event loop, prediction's messages, imports and others | 12 | 8 |
| *Of all this, in the interpreter* | 65 | 79 |

`detect_spikes` makes 1.7 million Python calls for 2.6 GB, and `pair_correlations` 6 million for 43,000 reads. A call takes 1.1 to 1.7 µs in the agent, and 0.6 to 0.7 in the simulator's loop.
No function has 2% of the interpreter's time. So local changes gain about 1% each, and the target needs a quarter of the calls.

## Each change

| Change | Evidence |
| --- | --- |
| **The receive buffer, the watermark and one read are 1 MiB** instead of 256, 512 and 320 KiB (b1e427a8) | Busy, `detect_spikes` and `whiten_probe`: 8.5 s against 9.3 to 9.7, in one run. Calls of `recv` fall by 60%, and read events by 27%. It takes up to 0.75 MiB more |
| A disk tier with direct I/O keeps only digests and lengths (546a6517) | Readers never use its tags and rows, which were about 2% of the profile. Not measured separately |
| A request is built once, and a response verifies only after a block's last byte (1b5aa3fe) | About 1% of the profile. Not measured separately |

| The agent's CPU s, three alternating runs | Before | All three changes |
| --- | --- | --- |
| Busy, those two scans | 9.2, 10.2, 9.3 | 8.5, 9.2, 9.1 |
| Quiet, the short form, with d730e271 | 42.0, 44.0, 39.8 | 41.9, 39.9, 40.9 |
| Quiet, scale 0.4, `whiten_probe` and `pair_correlations`, with d730e271 | 14.8, 15.4, 14.3 | 16.5, 15.8, 14.6 |

The last row is worse in each pair. Only in the first were the local runs slower too, by 16%. In the second, only the older build started a fetch process.

## What failed, and wrong guesses

- **"Wake-ups with cold CPU caches are the cost."** A prototype slept for 20 ms whenever no reader waited, which halved the steps and context switches of scans. It saved 4% in four runs, and 10% in a later run of two scans.
  With the larger buffer it saved nothing more. It would delay memory samples and peers, and distort every latency estimate.
- **Requests of 4 MiB** saved 1% in two scans. With the sleep and the larger buffer they saved 17%, twice. Caches and peers serve at most 1 MiB.
- **Huge pages for the agent's heap** (`MADV_COLLAPSE`, 12 of 31 MB): 15.8 s against 16.9, while the mount's time differed by more.
- **"Fetch processes start too eagerly."** Quiet, in the short form, they started in all six runs of `unit_waveforms`, in two of `population_svd`, and in no other run.
  `unit_waveforms` took 12.9 to 15.1 s with them and 15.6 to 17.9 without, for the same added CPU time. The threshold stays.
- **Freeing the pages of unused slots only in an idle run** (d730e271, reverted). Allocating and freeing pages is 9% of the short form's agent, whose disk tier is buffered.
  It gained nothing measurable, and an allocation of 184 MiB in 256 caused an OOM kill. That test also fails without it, in about 2 of 100 runs under load: see below.
- **Keeping a full disk tier's content while none of it is read** (83adf931, reverted). A single scan writes every byte to disk, for about a tenth of the agent's time.
  Simulated, it spilled 60 to 78% less in scans of one or two passes, and fetched 2 to 8% less in several passes. But a working set that follows a scan was fetched twice: 2 to 15% more bytes.
  A refetch costs several times as much as a spill, so the rule pays only after several times the tier's size, which is a whole run.

## Spills that lag

`test_working_set_within_the_budget_stays_cached` failed twice on a loaded machine. A transfer without a free slot dropped a victim instead of waiting for a spill. While the disk lagged, every fetch did so.
The two failures left no record, but a delay in each write reproduces the symptom. Since 8295c697, transfers wait for spills once a block that was dropped this way is fetched again.

| Delay of each write; 48 MiB read 20 times on loopback | 10 ms | 50 ms | 0.2 s | 1 s | 3 s |
| --- | --- | --- | --- | --- | --- |
| Before: MiB fetched; seconds | 48; 1.8 | 75; 2.4 | 179; 3.1 | 530; 3.3 | 608; 2.8 |
| After | 48; 1.7 | 61; 2.5 | 69; 5.0 | 49; 13 | 70; 43 |

**That trades time for bytes.** It applies only while the disk tier has unused slots, and not where a quiet cluster stands in for a slow disk. A hung disk fails its spills after 10 s.
Simulated at 125 MB/s, three passes over 400 MiB on `lan` fetch 690 MiB instead of 765, and stall 5.1 s instead of 4.6. Passes over twice the budget are unchanged.
The day's first runs at scale 0.125 stalled 2.4 to 2.5 s with and without this and the larger buffer. Reports count these waits as unrequested or unpredicted, not as the disk's.

## An open race

`test_allocation_fits_a_small_worker_without_the_agent_reacting[None-20-1-False-184]` stops the agent just after the last read, and leaves 11 MiB for the memory tier.
The tier then usually holds under 4 MiB, but up to 13 if its last spills or the next memory sample are still due. At a load of about 80 it failed in 1 of 25 runs of f591d698, and in 3 of 213 later ones.
Freeing pages while spills are in progress changed nothing: 1 of 100.
