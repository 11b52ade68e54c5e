# Cached reads through the mount

**Problem.** Without any stall the day's mix would take 1.31 times the local time. On the real worker the mount server added 1.9 to 2.7 CPU s/GB, on cores
that the analysis keeps busy. [mount.md](mount.md) has the earlier work.

All figures are from one 32-vCPU machine with Linux 7.3, at a load of 30 to 130, with the worker on 4 CPUs that other work also used. Idioms and mixes ran over
the emulated `wan` link, and single patterns over loopback. Wall times differed by a factor of two between equal runs, so the comparisons use counts, CPU time and
*sleep*: the time for which the analysis neither ran, waited for a CPU nor stalled. **No gain was confirmed in wall time on a quiet machine.**

## The account, and the roofline

The server's CPU time at 70e357c, with 4 readers that compute for 0.5 ms between hits, and its profile:

| Access | µs | Python | Copy from the cache | Kernel |
| --- | --- | --- | --- | --- |
| `read`, 64 KiB | 60 (27 back to back) | 46% | 16% | 33% |
| `read`, 1 MiB | 400 | 21% | 34% | 43% |
| A mapped window of 46 KiB | 150 | 57% | 6% | 33% |
| 1 MiB of a mapped scan | 1,100 to 1,300 | 24% | 12% | 62%, mostly allocating and charging pages |

- A small request costs what cold Python costs, so only fewer requests help. The agent spent another 130 µs on each access, whatever its length.
- A bare server fills the page cache at 0.5 s/GB. With the copy and the cgroup's reclaim (13% of `population_svd`'s server), the floor is about 0.9.
- Replying without the copy could save at most 0.14 s/GB, and needs pins. Not built. Nor was a flatter path for `READ`, estimated at 4 of the 60 µs.

## Requests

| Change | Gain by itself | Kept |
| --- | --- | --- |
| A fault's window is one access of up to 1 MiB, and the leader requests its pieces between requests | A scan: server 1.28 to 0.94 s/GB, agent 0.56 to 0.18. `population_svd`: 11,409 to 1,645 accesses, server 3.1 to 2.3 s, agent 10.0 to 5.2 s | Yes |
| Polling only while the worker's own CPUs have 1.5 idle, by `/proc/stat` | The old test counted the machine's CPUs. With it forced on, a hit beside 4 busy readers took the server 71 and 220 µs, against 58 and 62 | Yes |
| A time slice of 0.3 ms for the server (`sched_setattr`) | Its wait for a CPU, for each hit: 34, 44 and 42 µs to 17, 13 and 25. The reader's latency was within the noise | Yes |
| The same for the agent | None: 14, 9 and 19 µs against 13, 30 and 18. Never committed | No |
| `FUSE_ASYNC_DIO` | 512 random reads, 32 at once: libaio stalls 0.9 s instead of 7.9, and io_uring 1.0 instead of 8.3 | Yes |
| A table of sizes and times by node ID, so that a read needs no manifest page | The median of 8,000 shuffled files: 0.49 ms against 0.26 sorted, to 0.35 against 0.33 | Yes |
| The estimate grows only for a fault within 16 KiB of the last window | Dense snippets of 64 kB had windows of 850 kB. Not measured by itself | Yes |
| Short faults read a whole block if most return to an earlier one | 384 rows in turn: 14,000 to 8,600 accesses, server 1.9 to 1.3 s | Yes |
| Growing windows for 2,048 rows in turn (3da761a, removed in c132f30) | 9,500 accesses, but 554 misses against 196: the predictors lost the pattern | No |
| Reopening every mapped file with the page cache, since `mmap` of a direct handle drops all pages (the same commits) | `unit_waveforms` made 27,000 accesses instead of 40,000. But its forecasts expired: 4.1 and 5.7 GB fetched, against 2.8 and 3.0 | Only a file with pushed pages |

The last two passed their own tests and looked like gains by the server's counts. Whatever hides reads or changes their lengths must be judged by the misses.

An asynchronous read outlives its process, whose exit waits for the reply. So a stalled read also ends when all threads of its process are exiting.

Faults of 8 processes already overlapped: 40 dependent misses in each stall 1.4 to 2.0 s, and in one 1.2. The kernel sends the pieces of a large `read` one after
another, but the run-length predictor overlaps them: 50 ms for a random 4 MiB, and 90 to 110 ms for 16 MiB, whose floor is about 55.

Over the 9 first runs of `real` at scale 0.125, the server took 18.2 s before and 16.4 s after all changes (1.9 and 1.7 s/GB, one pass each, the second at a higher load).
`unit_waveforms` is 7 s of that, for 39,000 faults.

## Pushed pages

**`posix_fadvise`, not `FUSE_NOTIFY_STORE`.** A bare server's CPU time for one range, in µs, three runs:

| | 4 KiB | 64 KiB | 1 MiB |
| --- | --- | --- | --- |
| `FUSE_NOTIFY_STORE` | 4.2 to 5.7 | 31 to 33 | 503 to 552 |
| `posix_fadvise`, and the reply to its request | 7.2 to 9.1 | 34 to 41 | 550 to 592 |

A store overwrites dirty pages and waits uninterruptibly for locked ones. Advice does neither, works for writable mappings, and its reply takes the usual path
with the generation check. So no slot is pinned, and no further process is needed. That is worth 4 to 50 µs.

**The design.** After a fault, the server asks the agent for the thread's next ranges, without waiting. Once 8 faults have followed that forecast, each further one
pushes a batch that is one range longer, up to 32. The first range that was not pushed faults, which confirms the batch. A range is recorded before it is pushed,
like any readahead, so traces and `--max-fetch` need nothing new. The memory tier shrinks by a sixth, at most 16 MiB, for the unconfirmed batches.

| Pattern, µs for a read, two first runs and a rerun | Local | Without: median | With: median | Without: mean | With: mean |
| --- | --- | --- | --- | --- | --- |
| 4 KiB, shuffled, 0.3 ms apart | 7 | 139 to 151 | 15 to 23 | 229 to 279 | 160 to 323 |
| 63 KiB, shuffled, 1 ms apart | 11 | 228 to 254 | 22 to 32 | 263 to 280 | 113 to 130 |
| 4 MiB, shuffled, 8 ms apart | 186 | 4,000 to 5,200 | 560, 580 and 4,400 | 4,400 to 6,400 | 2,100 to 5,100 |
| 4 MiB of a scan, 8 ms apart | 187 | 4,300 to 4,600 | 460 to 520 | 4,300 to 5,000 | 1,400 to 3,500 |

The target of 35 µs is met in the median, and missed in the mean, which includes stalls. At 4 KiB the agent needs 0.5 ms for each read, so the next range is often not cached yet.

| Two alternating passes | Sleep s, without | With | Stall s, without | With |
| --- | --- | --- | --- | --- |
| Six mapped idioms, 18 s locally | 1.80, 1.71 | 1.19, 1.38 | 4.6, 4.4 | 4.2, 4.5 |
| Of them, `snippets_by_chunk` | 0.49, 0.48 | 0.58, 0.64 | 0.7, 0.5 | 0.4, 0.4 |
| `spike_waveforms` at scale 0.1, three runs | 0.39, 0.31 | 0.32, 0.33 | 1.3, 1.3 | 1.3, 1.5 |

So pushes save about 3% of the local time of mapped idioms, and nothing where a sequence has only 50 reads. `snippets_by_chunk` maps one direct handle again and again,
which drops the pushed pages. On the real worker they cost the server 13% more CPU time and gained nothing, so they pause when more threads fault than half the count of CPUs.
Shuffled 4 MiB windows of 4 readers cost the server 1.3 s/GB.

**Costs.** Lookahead rounds its ranges to blocks, so that no value from the analysis's memory leaves its process. A push of 63 kB therefore fills 128 or 192 KiB, and
`bytes_read` is an estimate for it. An unpredicted fault on one value takes about 120 µs instead of 85 in `benchmarks.data_path`; that was measured before faults outside a forecast skipped most of the pushes' work.

What went wrong on the way:

- **Markers (5db2eb6).** Two batches were ahead, each with an absent page, and a batch was recorded only once the reader had passed it. Late records shorten the prefetch lead,
  which allowed 3 or 4 ranges for a batch: `waveforms_per_unit` slept 707 times, against 1,735 without pushes and 271 with one early batch. It also needed a second kind of record for `--max-fetch`.
- An absent page at the start of a rounded range was usually padding, so nobody touched it.
- Lookahead fitted its map to its own padded forecasts, and the ranges grew from 128 to 512 KiB. Pushed accesses are now marked as inferred, and are no samples.
- With confidence that survived a change of forecast, and batches of half the confirmed ranges, lookahead had too few samples: 38 and 81 misses against 25 and 28. Hence the 8 faults.
- Padding counts towards `--max-fetch`: aligned records of 60 kB counted 62% more than their blocks, which failed a run with 20% to spare. Padding now gets a 32nd of a limit below 100%.
- The processes of a pool share one forecast, and each got the others' ranges. A skipped range now halves the confidence.

## Not solved

- **Small `read` calls are not pushed** ([small-reads.md](small-reads.md) has the later work). The kernel fixes direct I/O at `OPEN`, before the first read, and the page cache costs large reads 1 s/GB and their exact lengths.
  153,600 cached reads of 4 KiB take 6.3 to 7.0 s against 1.6 locally, as before: about 21 µs for each.
- **Rows in turn** take 6.7 to 6.9 s against 0.8, of which 3.6 s are stalls. Their plan names blocks, not the faults' ranges.

## Untried, in order

1. Forecasts to the page for mapped files. That halves the pages, and might make pushes pay on busy cores. It weakens what `docs/semantics.md` promises about the analysis's memory.
2. Let the scheduler skip the blocks that are in the page cache. Reopened mappings could then keep their pages, which saves a third of `unit_waveforms`' faults.
3. The page cache for a file whose trace has only small `read` calls, with its pages dropped behind the reader.
4. One access record for a whole batch, since the agent's cost is for each record.
5. A second thread for `posix_fadvise`, which is 37 to 45% of a scan. One server thread fills about 1 GB/s.
