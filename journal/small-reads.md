# The time lost on cached data

**Problem.** With its data cached, a run still loses time: the *residual* was 8 s of the day's mix and 15 s of the `unseen` idioms.
[mount.md](mount.md) and [mount-reads.md](mount-reads.md) have the earlier work.

All figures are from one 32-vCPU machine with Linux 7.3, at a load of 25 to 90. The worker shared 5 CPUs with the cluster. Idioms ran over the emulated `wan`
link, and single patterns over loopback. Compare counts first. *Sleep* is the time for which the analysis neither ran, waited for a CPU nor stalled.
**No gain was confirmed on a quiet machine:** one attempt waited 824 s for its host's CPUs.

## The account

One pass of 19 `unseen` idioms at c8d7889, with 54 s of local time, had a residual of 10.6 s:

| Part | Seconds |
| --- | --- |
| Sleep, on requests that hit | 5.5 |
| The analysis's added user time | 2.2 |
| Its wait for a CPU, mostly due to the other load | 2.2 |
| Its added system time | 0.3 |

| Request | Count | The server's µs for each, by run |
| --- | --- | --- |
| `read` of up to 8 KiB | 14,000 | 22 to 149 |
| `read` below 128 KiB | 13,000 | 48 to 176 |
| A longer `read` (1.9 GB) | 5,900 | 118 to 645 |
| A page fault, and the pieces of its window (1.1 GB) | 3,000 and 11,000 | 167 to 326, and 42 to 63 |
| `OPEN`, `IOCTL`, `RELEASE`; `GETATTR` | 4,300 each; 2,600 | 5 to 90 |
| `LOOKUP` | 800 | 150 to 230 |

No run and no opcode dominates. The hand-over after a miss, with its thread switches and the GIL, is about 0.4 ms for each. Hashing blocks from the disk tier's
page cache is at most a ninth of a run's hits. The user time grows with the count of requests, by 50 to 130 µs for each, probably since the CPU's caches are cold after a sleep.

## The roofline of a hit

Median µs, two or three runs each, with 0.5 ms of computing between the reads. The bare server sends a constant reply.

| | 4 KiB, back to back | 4 KiB | 70 kB | 1 MiB |
| --- | --- | --- | --- | --- |
| Local | 3 | 10 | 27 | 254 |
| Bare server, polling | 15 to 16 | 21 to 28 | 43 to 51 | 287 to 349 |
| Before, polling | 21 to 23 | 48 to 50 | 75 to 78 | 514 to 551 |
| Before, sleeping | 29 to 32 | 109 to 130 | 164 to 168 | 667 to 684 |
| **With a flat path,** polling | 18 to 20 | 29, 35, 56 | 47, 48, 140 | 494 to 578 |

A cold Python call costs 1 to 2 µs, several times a warm one. So one function now answers short hits and the pieces of a window. The third run had lost its polling to other load.

| Also tried, and never committed | Result |
| --- | --- |
| A `SCHED_IDLE` process that keeps the reader's CPU from halting | 4 KiB: 55 against 57. 64 KiB: 127 against 111 |
| The server on the reader's CPU: under `SCHED_IDLE`; with normal priority | 4 KiB: 78; 137, against 57 |
| Running the hit path on a dummy request while polling, to keep it warm | 4 KiB: 45 and 86, against 56 and 51 |
| Polling without `sched_yield` | None |

## Scans in small reads

`gzip`, `tarfile` and text iteration read 4 to 10 kB at a time. The kernel fixes direct I/O at `OPEN`, so the server counts the direct reads of each *kind* of file
(suffix, and short or long), and opens later files of a kind that was scanned with the page cache. Every 33rd handle stays direct, to notice a change.

- A file of up to 512 KiB is stored with `FUSE_NOTIFY_STORE` during `OPEN`, if it is cached. That is safe only because it has no other handle, and so no locked or dirty page.
- A longer file has a window of up to 512 KiB, which is filled like a fault's and dropped when the reader has passed it. Runs must average 256 KiB, so that records keep their exact offsets.
- Each handle first reserves its pages in memory that the agent has taken from the memory tier. Without a reservation it stays direct. The lack of this bound had ended an earlier attempt.

| Two alternating passes, with the flat path | Requests, before | After | Sleep s, before | After | Residual s, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `compressed_bold_connectomes` | 39,000 | 4,700 | 0.92, 1.25 | 0.20, 0.20 | 1.68, 2.18 | 0.59, 0.31 |
| `tar_shard_stream` | 8,200 | 1,400 | 0.25, 0.29 | 0.11, 0.15 | 0.43, 0.64 | 0.27, 0.26 |
| `morphology_features` | 10,500 | 2,700 | 0.50, 0.59 | 0.36, 0.38 | 0.69, 1.31 | 1.22, 1.26 |

The three had 32 and 31 misses before, and 30 and 22 after. The server's CPU time fell from 11.1 and 6.3 s to 1.8 and 3.8, mostly since it polls less.
The short files of `morphology_features` show no gain in the residual. These three are from the held-out `workflows` suite, and were read before the design was final.

## Fault windows

The estimate shrank until one extent in five needed a second fault, although a fault costs as much as 50 pages. It now stays for 24 extents once one has outlasted it by a single
window. A short continuation ends with its block. Simulated, for snippets of 46 kB that touch 1.70 blocks: 1.24 to 1.05 faults, and 1.76 to 1.74 blocks.

Measured with 4 processes that map one file again and again: 19,500 to 17,700 accesses, and **no change in the server's 3.0 CPU s.** A fault takes it 170 µs, of which about 100 are
cold Python: 19 to choose the window, 19 to record it, and the rest in many small calls. `posix_fadvise` takes 25.

A wrong guess: rows in turn were thought to be unaffected. They went from 8,600 to 21,700 accesses, because the estimate no longer fell to the aligned windows. A window of any
length now ends with its block when most faults are at the end of an earlier one: 7,200 to 7,600 accesses.

Holding also kept the first, overshooting estimate until pushes fixed it: 72 KiB for records of 60 kB, each of which then counted a second block towards `--max-fetch`.
Only a small increase is held now, and a fixed estimate's last pages add no block.

## The budget

Cached pages were sampled with `cachestat`, less those that a process has mapped, beside the two tiers. `tests/integration/test_scans.py` does that for scans and for pushes:
40.5 and 40.0 MiB of 48, with 1.5 and 4.6 MiB of pages.

Five mapped idioms with a budget of 128 MiB had peaks of **117 to 236 MiB,** since the pages of closed mappings stayed until the kernel reclaimed them. They are now dropped when
the last process closes the file. At first an unconfirmed push kept them for up to 2 s, which only the real runs showed; it now keeps them until another file is opened.

| Samples above the budget, one pass each | Drop at close | Also at the next open |
| --- | --- | --- |
| `binned_movie_batches` | 44 of 182 | 1 of 181 |
| `channel_file_ripples` | 7 of 173 | 1 of 172 |
| `cross_validated_windows` | 13 of 173 | 2 of 183 |
| `spikeinterface_pulse_traces` | 0 of 148 | 0 of 143 |
| `whitening_batches` | 4 of 221 | 33 of 216 |

That left two excesses: the samples between `munmap` and the drop, and untouched readahead beside a lasting mapping, such as 21 MiB in `whitening_batches`.

### Untouched readahead

Each range that the server requests for a mapping now counts against a grant (e1ac240d). At three quarters of it, a thread *sweeps* the oldest ranges until half is left.
The server never waits for that thread: with a full grant it skips the readahead. These later figures are from 4 CPUs shared with the cluster, at a load of 55 to 135, unless they say otherwise.

A `POSIX_FADV_DONTNEED` that meets a mapped page took 0.3 ms of CPU time and 2 ms in all, since it drains the LRU lists, plus 0.26 µs for each mapped page. That decided the design:

| Option | Result |
| --- | --- |
| A drop for each window | An earlier prototype: `unit_waveforms` took 10% longer |
| One drop of the whole file for each batch (not built) | Calculated: 1.7 s/GB beside 100 MiB of mapped pages, and more beside larger mappings |
| Invalidating old ranges, mapped or not (not built) | It would end the excess after `munmap` too, but a reader that returns to its pages would fault again |
| Crediting the reader's growth in RSS (not built) | No bound, and no credit while its cgroup reclaims |
| **Dropping only what `/proc/PID/pagemap` shows as unmapped** | Kept. That read waits for the reader's memory lock, so no request may wait for it |
| Also counting whole files with `cachestat`, if little is cached | Kept. Each `mmap` of `unit_waveforms` drops all pages anyway: 26,600 drops and 2.4 CPU s fell to 1,000 and 0.3 |
| `PROCMAP_QUERY` instead of the text of `maps` (1ffcc2c7) | Kept. With twice the grant, the sweeps fell from 9.6 to 5.6% of the samples of 4 faulting processes |

The grant is the memory tier's sixth, and disk slots that were never written: a 32nd of that tier, or up to a third. The request doubles when a quarter of the faults are at the start of a dropped range.
A full disk tier gives nothing, since that would need a truncation. Without any grant, as with a budget of 4 MiB and no disk tier, 256 KiB are allowed.

Wall seconds of three alternating passes on a quiet 32-core machine over emulated `wan`, with `--short --seed 73`. The host delayed the first pass before the change, which is omitted.

| | Before | With e1ac240d alone |
| --- | --- | --- |
| `unit_waveforms` | 13.9, 14.9 | 14.3, 13.7, 14.8 |
| `population_svd` | 8.1, 7.8 | 8.7, 7.6, 7.6 |
| `whiten_probe` | 4.6, 5.0 | 5.1, 4.7, 5.3 |
| The server's CPU seconds in those two | 3.8, 3.7 | 4.9, 4.3, 5.2 |
| `spike_waveforms`, three runs | 6.5, 6.4 | 6.5, 6.2, 6.5 |
| `whitening_batches` | 3.9, 4.4 | 4.1, 3.9, 4.3 |
| `binned_movie_batches` | 3.5, 3.6 | 3.9, 4.8, 4.1 |

The later changes were not timed there. On the busy machine, two alternating passes of the three `real` runs took 32.6 and 33.8 s at 8e8a65a6, which also has changes to the agent,
against 36.1 and 35.3. The server used 11.3 and 11.2 CPU s, against 11.1 and 10.6.

In one pass of five mapped idioms, 6 of 264 samples exceeded the budget, against 16 of 267. All six are spikes of 33 to 83 MiB, as after `munmap`, and no other sample has over 4 MiB of pages.
**So the target of 0 is met for readahead and pushes, and missed for pages that were mapped,** until the file is closed.

**Costs.**

- Four processes that only fault on cached windows of 46 kB take 0.70 to 0.82 s instead of 0.51 to 0.66, and more in a disturbed pass. The server adds about 50 µs for each fault, much of it in handing over the GIL at each system call of a sweep.
- Pushes get half of the grant. With 8 MiB that was less than before, and than an extent of `binned_movie_batches`: 84 to 105 misses, against 35 to 71. Sweeps were the wrong guess, since without them it had 72 to 109.
  With 12 MiB it has 33, 38 and 105, and **without any push 35 to 48.**
- The pages outside the budget had been a cache. A gather of 100,000 random rows from 244 MiB, with a budget of 48 MiB, transferred 1.8 GiB instead of 0.8.
  The server now answers a fault's window before the fault, so that the kernel maps the nearby pages when the reader wakes: 1.05 and 1.15 GiB.
  By itself, that order saves one reader 15% of its sleeps, and four readers about a tenth of their time, in two of three passes.

## Many small files

2,000 shuffled `.npy` files of up to 60 kB, with `mmap_mode="r"`, and 3,000 without. Seconds of single first runs over loopback:

| | Local | Before | With 128 manifest pages in the server (0627695f) | Also stored at `OPEN` (a41975f0) |
| --- | --- | --- | --- | --- |
| Mapped | 0.4 | 7.6, 9.5 | 5.1 | 2.5, 2.8, 3.1 |
| Read | 0.5 | 4.7, 4.8 | | 2.7, 3.0, 3.4 |

The server had 16 decoded pages, and waited 3 ms for the saturated agent to send another. It needs one for each inline file, and for the path of each mapped file, which it opens to read ahead.
A short file's mapped pages now count as reads of its kind, and its handles share one stored copy. The agent is the limit now, at 0.4 to 0.7 ms for each read.

## The residual of the day's mix

One pass of its 8 first runs, with the analysis's own `getrusage` and `schedstat`. The six with one thread had a residual of 2.8 s: 1.3 of added user time, 0.5 waiting for a CPU, and 0.8 of sleep beyond the stall.
`cell_tuning` has a residual of 0.4 to 0.7 s, while the server spends 0.06 s on its 460 requests. So the server's hit path is at most a third of the residual, and mostly large reads, at 0.5 ms for each.
In `unit_waveforms` all CPUs are busy, and the residual is Pinch's CPU time: 13 s in the agent, and 6 in the server for 34,000 faults. Neither residual was reduced.

## Pushes in first runs

Three alternating passes of `binned_movie_batches`, `channel_file_ripples` and `cross_validated_windows`:

| | Faults | Sleep s | Stall s | Fetched MiB |
| --- | --- | --- | --- | --- |
| With pushes | 2,057 to 2,395 | 0.91, 1.14, 1.09 | 3.05, 4.48, 3.22 | 1,001 to 1,125 |
| Without | 2,919 to 2,986 | 1.05, 1.18, 1.11 | 3.12, 3.13, 3.09 | 953 to 975 |

They gain nothing there, and `binned_movie_batches`, which skips frames, has 37 to 64 misses against 23 to 32. In one pass, `whitening_batches` and `spikeinterface_pulse_traces` each slept 0.2 s less with
them. A warm-up of 2 faults and batches twice as long gave a fifth fewer faults, and the same sleep within the noise. Nothing was changed.

## The other interfaces

Median milliseconds for cached data:

| | Local | Mount | Handle or store | URL |
| --- | --- | --- | --- | --- |
| 20,000 random reads of 4 KiB | 88 | 566 | 475 | 491 |
| 64 MiB in reads of 8 KiB | 24 | 212 | 57 | 53 |
| 40 random reads of 4 MiB | 45 | 88 | 35 | 34 |
| 160 MiB in one read | 153 | 150 | 157 | 164 |
| 2,000 files of 8 KiB | 26 | 404 | 68 | 76 |
| Zarr, 2,000 chunks of 8 KiB | 892 | 1,157 | 357 | 564 |
| Zarr, 32 chunks of 4 MiB | 62 | 85 | 86 | 152 |

The handles' worst gap was the first row: with a full access log, each read was a message, which the agent handles by itself. The reader now waits up to 3 ms for space
after one message. That row took 175 and 164 ms, against 437 and 229.

## Not solved

- **A program that opens its one file once** keeps direct I/O. 153,600 reads of 4 KiB take 6.2 to 7.0 s, against 7.2 to 8.1 before and 1.5 to 2.2 locally.
- **Rows in turn** take 6.4 to 10.5 s against 1.0. Half of that is stall, while the agent is saturated.

## Untried, in order

1. Push only what a replay or a scan predicts, and time that on a quiet machine.
2. A flat path for a fault, and sweeps whose system calls are batched.
3. Prepare large replies from forecasts, and not only from strides: up to 0.13 s of a run.
4. Keep each kind's counts in the trace, so that a rerun's first file is scanned through the page cache too.
5. Polling stopped for 93% of the requests while the host was short of CPUs. Measure whether it should.
