# The mount

**Problem.** Every read through FUSE is a round trip between processes, and a failed read must never look like data.
[mount-reads.md](mount-reads.md) has the later work on faults, polling and pushed pages.

## A reader like any other

The first sketch served FUSE from the agent's event loop. Hits would then queue behind decryption, which takes most
of a core at the link's rate. The mount server is instead a forked process that uses the handles' client, so the hit
and miss paths exist once. It costs 7 MiB, and one extra copy, since the generation check must precede the reply.
Replying straight from the arena needs hazard marks and fences between two Python processes; the estimated gain was 5% of
the most FUSE-bound run, and it was not worth the risk of a wrong byte.

A direct `/dev/fuse` loop was chosen over pyfuse3 (no wheel) and mfusepy (ctypes over libfuse), which cannot set
`FUSE_DIRECT_IO_ALLOW_MMAP`. One leader thread answers hits and hands over only when it must wait for the agent.

## Kernel readahead for mapped files

A rerun of `spike_waveforms` (69 KB windows of a memory map; Belady needs 250 MB), one run each:

| Readahead | Requests | Fetched MB | Seconds |
| --- | --- | --- | --- |
| 16 KiB | 13,680 | 288 | 5.6 |
| **32 KiB** | 8,249 | 337 | 5.3 |
| 64 KiB | 5,755 | 405 | 5.3 |
| 128 KiB (the baseline) | 4,811 | 560 | 6.7 |

Each window crosses the kernel's readahead marker twice, so it reads up to three times the readahead size. A sequential
scan of a map still runs at 1.0 to 1.4 GB/s with 32 KiB. Buffered mounts still use that.

## The server's own readahead

Even at 32 KiB, a first run of `spike_waveforms` read 359 MB for 217 MB of windows, in pieces that began before each window.
The kernel's readahead is now off, so a fault requests exactly its page, and the server chooses the rest.

| Way to fill the other pages | Why not, or why |
| --- | --- |
| Failing the kernel's asynchronous requests (not built) | The pages then come one at a time |
| `FUSE_NOTIFY_STORE` (not built) | It overwrites pages, dirty ones too, and `np.memmap` maps read-write by default. It also waits uninterruptibly for a page that another fault has locked |
| **`posix_fadvise` on the server's own descriptor of the file** | The kernel skips present pages and requests the rest, so coherence is its usual one. Costs a second request, which is answered while the reader wakes |

`spike_waveforms`, six alternating passes each, on 6 CPUs of a busy machine that the cluster and the link shared:

| Run | Stall s, kernel | Server | Fetched MB, kernel | Server | Analysis's system s, kernel | Server |
| --- | --- | --- | --- | --- | --- | --- |
| `first` | 0.72 to 1.14 | 0.47 to 0.67 | 580 to 599 | 432 to 441 | 0.68 to 1.86 | 0.29 to 0.69 |
| `parameter` | 0.77 to 3.09 | 0.38 to 0.47 | 347 to 942 | 260 to 268 | 0.36 to 1.07 | 0.11 to 0.34 |
| `version` | 0.90 to 1.80 | 0.52 to 0.71 | 525 to 559 | 403 to 408 | 0.70 to 1.88 | 0.24 to 0.58 |

Handles stalled 0.45 to 0.84 s
and fetched 384 to 423, 237, and 409 to 436 MB. Wall times followed the host's load, from 7 to 16 s for the same run. The new
code was faster in 12 of 18 pairs, and the sum fell from 146 to 125 s. The analysis's system time has not vanished: allocating
and reclaiming pages is now the server's work, before its reply.

Four later pairs of `first`, at a load average of 55, took 7.9 to 10.6 s against 8.0 to 11.2, so the gain in wall time needs a
quiet machine to confirm. Two of the eight later first runs on this code fetched 531 and 608 MB, for a reason that was not found.

With cached blocks there is little or no gain. Microseconds, with all variants mounted at once:

| Access | Kernel, 32 KiB | Whole window at the fault | In pieces of 128 KiB (kept) |
| --- | --- | --- | --- |
| A scattered value | 97 | 120 | 123 |
| A 69 kB window | 186 | 222 | 210 |
| A 1 MiB window | 1,250 | 1,726 | 1,266 |
| 1 MiB of a scan | 812 | 1,125 | 1,041 |
| 64 KiB of a scan, with 120 µs of computing | 68 | 76 | 27 |
| A page of a backward scan | 12 | 5.7 | 5.6 |
| One of 10,000 random values in 16 MiB | 4.9 | 12 | 5.9, with aligned windows |
| Mapping and reading a new file of 300 KiB | 603 | 3,540 | 1,976, with one opening thread and an inherited estimate |

While the host took a third of the CPU time, a 69 kB window took 1,470 against 2,830, since it needs fewer wake-ups. On `wan`,
one run each: a column of 385 MB 2.6 to 2.1 s; a new mapping for each 4 MB 4.0 to 3.5 s; slabs of 4-D volumes 3.1 to 3.0 s
and 560 to 284 MB; no change for copied 800 kB windows or random 100 kB ones.

What went wrong on the way:

- An estimate that grew at each continuation and decayed only between them rose to three times the window, because spikes come
  in bursts: 890 MB fetched. It now tracks a quantile.
- Demanding the whole estimated window stalled 3 to 4 s: its last page was often in a block that no predictor had fetched. A
  guess is now cut to the cached blocks, unless the fault itself misses.
- `posix_fadvise` blocks while 64 background requests are outstanding. An analysis that prefetches single pages made all 64
  wait for it, which deadlocked. Now one thread at a time calls it, and a watchdog passes the lead if it blocks.
- A server that is killed while it opens a file of its own mount would wait forever for its reply, and keep `/dev/fuse` open.
  The thread that opens files has its own descriptor table. 40 kills during a loop of new mappings all ended with status 69.
- Making the idle server trigger the cgroup's reclaim, which is 0.13 s of a run: faults took 0.55 to 0.82 s against 0.63 to 0.68.

The 4,100 faults of a run now cost about 0.8 s: `posix_fadvise` with reclaim 0.2, waking the reader 0.24, replies 0.15, the copy
from the cache 0.08, and other Python 0.13. Filling the *next* window while the analysis computes, all but its first page,
was estimated to remove about half. The next section has the attempt.

## Readahead that nobody reads

**Problem.** The kernel's readahead was served like any read. A buffered reader that stopped at the end of a chunk failed with status
69 if the next chunk was lost, and so did one that stayed just within `--max-fetch`. `posix_fadvise` did the same on every kernel.

FUSE does not mark a readahead. But Linux requests a page that a process waits for by itself, after any failed readahead, so a
request of the page cache for several pages may be failed without harm. Such a request is a `Demand` with `is_readahead`, which the
agent declines where another would stall or fail the run. A readahead of exactly one page cannot be told apart, and is a read.

| Option | Why not |
| --- | --- |
| Decline whatever is not cached (not built) | Every miss would be requested a page at a time |
| A timeout in the mount server (not built) | It races with the agent's own final errors, and drops readahead on a slow link |
| Do not count readahead towards `--max-fetch` (not built) | Hits in the page cache are invisible, so a scan could pass the limit |

Counting it overstates scattered reads, so the last 32 MiB below a limit are kept for touched blocks.

## Filling predicted windows

**This was removed** (aecaf1f added it, and 02b9fe6 is its last form). It saved about 0.6 s of each `spike_waveforms` run, but a rehearsal of
the promise check found two more faults in it, after three earlier ones:

- A deadlock between two processes that map the same file. The server read one's page table before it answered the other's fault, while the
  first was inside `mmap`, holding its own lock and waiting for that page.
- A crash of the server, when a created file was deleted before its fault was followed.

Another attempt must never read `/proc` while a request is unanswered.

The agent copies the next 160 entries of the plan that the reader follows into the arena (`ipc/predicted_reads.py`). The difficulty
is the trace: a window that is in the page cache causes no request, so the server does not learn that it was read.

All figures are measured over the emulated `wan` link on a busy machine (load 40 to 130), with the worker on 4 CPUs of its own and the
machine-wide test for polling forced to "idle". *Wait* is the time for which the analysis was off its CPU, without stalls.

| Way to see the read, in a first run of `spike_waveforms` | Faults | Wait s | Kept |
| --- | --- | --- | --- |
| No filling | 4,000 | 0.55 to 0.73 | |
| Leave the window's first page absent | 3,770 | 0.57 to 0.76 | No |
| **Fill it all, and read `/proc/TID/pagemap` every 2 ms** | 170 to 300 | 0.04 to 0.11 | Yes |

The estimate of a half was wrong. A fault that needed no `posix_fadvise` still took the server 84 µs against 99, because Python is
cold after 1 ms of polling (58 µs for a path that takes under 10 when warm), and the reader still had to sleep and be woken. That
version was never committed. `POSIX_FADV_DONTNEED` followed by `cachestat` also shows whether pages are mapped, but each such call
drains every CPU's LRU lists, which took 0.1 to 2 ms. It is used only for windows that the page table shows as unread.

Three alternating passes, each from a cluster without traces:

| Run | Wall s, before | After | Stall s, before | After | Fetched MB, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `first` | 5.5 to 5.8 | 4.4 to 5.1 | 0.75 to 0.84 | 0.76 to 0.92 | 435 to 440 | 422 to 426 |
| `parameter` | 4.3 to 4.8 | 4.0 to 4.2 | 0.61 to 0.69 | 0.60 to 0.72 | 364 to 372 | 345 to 367 |
| `version` | 5.3 | 4.6 to 4.8 | 0.71 to 0.83 | 0.63 to 0.71 | 417 to 418 | 392 to 398 |

*After* is 1b63add, which also has other changes to the agent. With this change alone, `first` took 4.7 to 5.1 s against 5.6 to 5.8.

On 2 CPUs a rerun took 4.0 to 4.5 s against 5.1 to 6.2. On one it took 7.0 to 7.8 against 5.0 to 7.0, so it is off there. Reruns have
5 to 13 misses against 5, and fetch up to 9% more. The guess is that reads which the page cache serves differ more between runs.

A reader that computes nothing between windows gains nothing, and may lose. `data_path --figures mappings`, five alternating runs, median
microseconds before and after: a value 152 and 152, a 69 kB window 217 and 261, a 1 MiB window 1,510 and 1,850, 1 MiB of a scan 1,140 and 1,270.
Single runs differed by up to a factor of 3.

What went wrong on the way:

- Recording the predicted start rounded up to a page left the true first page, and sometimes its block, out of the trace. Reruns then
  made up to 2,700 faults. The fill now starts a page earlier, and the rounding stays within the block. Rounding down was not tried: index
  inference would fit its next window to its own predictions.
- Dropping all windows at each unpredicted fault left 2,600 faults on the curated version, where 8% of the reads are insertions. Two in a row
  are now tolerated, which leaves about 400.
- A fault that overtook the fill recorded its window twice: 30% more bytes read in the report.
- Scanning the page table from the first window on lost reads, since the reader ran during the scan and seemed to skip. A table that the
  agent shifted during a search made the position jump. The first guess for that one, reclaim of the filled pages, was wrong.
- A filled window was not counted if its block had left the cache, so a reader passed `--max-fetch` by 0.5 MB in 5 of 15 runs.

## Small reads

A small hit takes 35 to 50 µs, of which the server's Python is 3 to 7, so only fewer requests help. The kernel fixes direct I/O for
a file at `OPEN`, before any read. Under the page cache the server sees pages and not the read's length, which costs the predictors their
exact offsets, and a scan runs at about 0.6 GB/s. So the suffix chooses, and only for formats that are seldom read otherwise. Seconds inside
the analysis, three alternating runs with traces, as above:

| Scan | Local | Direct I/O | Page cache |
| --- | --- | --- | --- |
| SQLite, 40,645 pages | 0.10 to 0.18 | 2.3 to 2.8 | 0.68 to 0.78 |
| `csv.reader`, 53 MB | 0.75 to 0.80 | 1.1 to 1.4 | 0.78 to 0.86 |
| `gzip`, 25 MB | 0.35 to 0.41 | 0.68 to 0.80 | 0.51 to 0.57 |
| `tarfile`, 10,000 members | 0.43 to 0.47 | 1.4 to 1.5 | 0.73 to 0.87 |

Random SQLite lookups took 0.9 to 1.0 s against 0.8 to 0.9, and one large read of the CSV file 0.49 to 0.53 against 0.37 to 0.46. First
runs of the scans stall up to 0.3 s more, since the reader is faster.

**It was removed** (c5fda82 added it, and 80b65b6 is its last form), because the server cannot bound these pages. The first version meant to
keep 8 MiB outside the budget, and left up to 89 MiB. With failed drops retried and 6 MiB reserved inside the budget, one reader stayed
at 4 MiB, but eight left up to 7.6. The budget is a promise, and this gain is not.

| Not built | Why |
| --- | --- |
| The page cache for HDF5 and TIFF (29,000 metadata reads: 2.1 s against 0.7; 5,000 small pages: 1.8 against 0.7) | The same suffixes mostly mean large reads |
| Choosing from the reads of an earlier `OPEN` | These programs open their file once |
| Choosing from a trace | A trace recorded through the page cache shows large reads, so the choice would alternate |

## Many small files

`np.load` of a small file makes 9 synchronous requests: `LOOKUP`, `OPEN`, `IOCTL`, `GETATTR` and 5 reads. A plain read makes 5. The server's
Python takes 1 to 11 µs of each, and the round trip 20 to 30. Without `FUSE_READDIRPLUS_AUTO` a listing carries all attributes, which removes the
`LOOKUP`. For 5,000 files, by itself: listing and `stat` 0.41 to 0.11 s, `np.load` 2.5 to 2.7 s to 2.4, a plain read 1.7 to 1.8 s to 1.6 to 1.7.
A second comparison of `np.load` was within the noise. The listing alone rose from 0.05 to 0.10 s, so it pays once about 15% of the listed files are used.

A suspected regression was not reproduced: the plain reads took 1.7 to 2.0 s at 679d802 and 1.8 to 1.9 s at 4b34cdf.

`FUSE_NOTIFY_STORE` of a small cached file at `OPEN` would save 1 of the remaining 4 requests, or 5 of 8. It was not built: it records a read that
may not happen, and must exclude every concurrent truncation and page lock.

## What is left of the gap to handles

| Analysis | Requests | Server's seconds for hits | Mostly |
| --- | --- | --- | --- |
| `cell_tuning` | 2,100 | 0.12 | One round trip for each 64 KiB row. The wait is 0.12 to 0.17 s with polling and 0.26 to 0.38 without |
| `motion_correction` | 7,100 | 0.46 | Two 4 KiB reads and one frame for each page. The wait is 0.6 s |
| `cell_cutouts` | 5,100 | 0.45 | 1.4 MB for each chunk file, copied twice |
| `ecog_band_power` | 5,900 | 0.4 | 6 requests for each range of a shard, since Zarr reopens it |
| `widefield_response` | 600 | 0.2 | 5 requests for each 4 MiB |

None of these loses 1 s to the requests themselves. When the server shared its CPUs with the cluster and the machine's load turned polling
off, `cell_tuning` waited 0.5 s, migrated between CPUs 390 times against 3, and took 0.7 s more user time than through handles.

| Tried, five alternating runs of `cell_tuning` and `cell_cutouts` | Result |
| --- | --- |
| Polling for 100 ms, without backoff | None: 3.4 to 3.7 s against 3.4 to 4.0; 4.5 to 5.0 against 4.6 to 5.0 |
| Reader and server pinned to one CPU | 2.8 to 3.7 s; 3.6 to 5.6. It needs the analysis's affinity changed |

## Busy polling

Median microseconds for a hit, three runs each, alternately, on a nearly idle machine:

| | Sleeping | Polling for up to 3 ms |
| --- | --- | --- |
| 4 KiB, back to back | 71 to 192 | 32 to 48 |
| 64 KiB, 1 ms apart | 172 to 262 | 61 to 89 |
| 1 MiB, 1 ms apart | 505 to 778 | 296 to 358 |
| A mapped 69 KB window | 362 to 466 | 126 to 184 |
| `sha256sum` of 380 MB, seconds | 2.65 to 2.75 | 2.02 to 2.16 |

Polling for only 0.2 ms helped back-to-back reads but not those 1 ms apart. On a second machine, seven runs of the mix
took 34.6 s (33.4 to 37.1) sleeping and 30.6 s (30.5 to 34.5) polling; handles, which the change does not touch, moved
from 29.9 to 28.2 s in the same runs, so only about half of that is the gain. There, back-to-back 4 KiB reads were
*faster* sleeping (24 to 36 against 70), because the kernel kept both processes on one CPU. Polling costs up to a core, so
it stops after three timeouts, with fewer than 3 usable CPUs, and whenever the machine has no idle one.

That last test counted the whole machine's CPUs, so it missed workers that share a CPU set. The server now also backs off,
for 10 ms to 2 s, whenever a poll is preempted for 0.5 ms. Eight workers, each with 1,000 reads 1 ms of computing apart, on
shared CPUs, with the machine-wide test forced to "idle"; two runs each, alternately, on a busy machine:

| CPUs | Before: wall s, server CPU s | After |
| --- | --- | --- |
| 2 (no polling) | 6.0 to 6.7, 0.16 to 0.20 | 6.0 to 6.9, 0.15 to 0.18 |
| 4 | 5.1 to 5.3, 1.52 | 2.4 to 2.7, 0.11 |

Counting only involuntary context switches as preemption, instead of any gap on the clock, was worse on an overloaded host:
2,140 against 1,470 µs for a mapped window. The hypervisor deschedules a polling CPU, so that gap is a reason to stop too.

`FUSE_NOTIFY_STORE` could push prefetched pages into the page cache and remove the round trip altogether. It was not
built: those pages would be a cache outside the budget, and the reads that they serve would vanish from the trace.

## The roofline of a request

Separate runs on the busy machine differed by a factor of two. So each variant was mounted at once, and one reader went
through them in shuffled batches. Figures are median microseconds for hits, comparable only within one table. *File* is
Python's `open`, `read` and `close` of 100 KB; *map* is a 69 KB window of a mapping.

| Variant | 4 KiB | 64 KiB | 512 KiB | 4 MiB | Map | File | Server CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Local file | 2 | 7 | 29 | 267 | 7 | 25 | |
| The server before the changes below | 38 | 70 | 169 | 1,413 | 149 | 227 | 2.6 |
| **Roofline:** constant reply, no lookup or copy | 29 | 55 | 131 | 1,176 | 123 | | |
| The same, from a huge page | 30 | 59 | 129 | 999 | 128 | | |
| Reply straight from the arena (unsafe) | 36 | 69 | 186 | 1,420 | 147 | | |
| No polling | 65 | 127 | 218 | 1,538 | 255 | 463 | 0.6 |
| No polling, on the reader's CPU under `SCHED_IDLE` | 19 | 48 | 146 | 1,366 | 165 | 137 | 0.5 |

About 80% of a request is the kernel's: waking two CPUs, and pinning and copying 4 KiB at a time. A first run of each
analysis of the mix makes 600 to 8,200 requests, which by these costs add 0.1 to 0.8 s. A server that did nothing
would save an estimated 2% of the mix's local time. Most of the remaining gap to handles is not the cost of requests: page faults make
`spike_waveforms` fetch more and stall longer, and Zarr reads faster through a Pinch store than from a local directory.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Two system calls fewer, and less Python, for each request | 1 to 2 µs at 4 KiB (0 to 9%, three comparisons) | Yes |
| Large replies from one reused huge page | 4 MiB: 8, 14 and 22% in three comparisons; 512 KiB: 2 to 13%. Costs 2 MiB | Yes |
| No join copy | None: the kernel then pays for the cold source | No |
| `vmsplice` and `splice` | 512 KiB: 306 to 284. A 1 MiB reply and its header exceed the largest unprivileged pipe | No |
| `SCHED_IDLE` on the reader's CPU | The best medians, for a fifth of the CPU. But the mean at 64 KiB rose from 83 to 117, since any busy thread starves the server, and an unprivileged thread cannot leave that policy | No |
| The reader's CPU, with normal priority | None (91 against 79 at 4 KiB, separate runs): the woken reader moves to another CPU | No |
| No `OPEN` requests | They rule out direct I/O. File 296 to 312, 512 KiB 258 to 622 | No |
| `FUSE_ASYNC_DIO` | None: it does not apply to synchronous reads | No |
| Readahead of 64 or 128 KiB | Map 217 to 244 and 371 | No |
| More server threads or processes | Not built: 4 threads read small files as fast as locally (232 against 231) | No |
| FUSE over io_uring | Not tried: it is off unless an administrator sets a module parameter, and Python would have to drive the rings through ctypes, without fences | No |

Together with the overlay, against the read-only server, in three comparisons: 4 KiB is 8 to 10% faster and 4 MiB 13 to 16%.
Reopening a small file is 9 to 21% slower (overlay.md says why). The other cases are within 8%.

A second round, with computing between the reads so that caches are cold:

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Copy the expected large reply from the cache while polling | 4 MiB: 2,050 to 1,701. A 512 KiB frame and two small reads: 386 to 327. 128 KiB of a scan: 105 to 98. By the counts, an estimated 0.13 s for `motion_correction` and 0.04 s for `widefield_response` | Yes |
| The same for the start of a file that has just been opened | None: 475 and 500 against 499 and 496 for 300 KiB | No |
| Reader and server pinned to one CPU, as an upper bound for placement | 64 KiB: 127 to 137. The frame: 444 to 332. 4 MiB: 2,100 to 1,934. It needs the analysis's affinity changed | No |

No request of the mix can be avoided. A Zarr chunk file takes `OPEN`, `GETATTR` (overlay.md), an `IOCTL` for `isatty`, whose
`ENOSYS` the kernel does not remember, its reads, a read at the end of the file, and `RELEASE`. Requests and the server's seconds
for hits in a first run, on a busy machine: `cell_tuning` 2,100 and 0.17; `widefield_response` 700 and 0.2; `motion_correction`
6,500 and 0.54; `cell_cutouts` 4,900 and 0.65; `ecog_band_power` 6,400 and 0.33. Waking the reader adds about 50 µs to each. The
analysis's own code also runs 9 to 14% slower between reads through the mount, with or without polling.

A larger `st_blksize` was not tried. It would merge the small reads of Python's buffered files, but not `pread` calls such as
SQLite's, and at 64 KiB each scattered small read would need two blocks.

A wrong guess: that reclaim makes page faults slow once mapped pages fill the cgroup. A window took 160 to 620 µs at the
limit and 190 to 530 µs far below it, following the machine's load in both cases.

## Failure

- Under a launcher, `FUSE_INTERRUPT` is ignored: `np.fromfile` turns an interrupted read into a truncated array. A request is
  given up only when its thread has a fatal signal pending. Ctrl-C reaches stalled reads through the launcher, which fails the run.
- `pinch mount` ignores it too (mount-lifetime.md).
- `auto_unmount` was rejected. The agent and the mount server run in their own sessions and clean up when the launcher's
  pipe closes, and the next run removes the mount of a job that was killed whole.
- Bug found by the promise checker: the mount server made its own admission request, which could fail while the
  launcher's succeeded. It then unmounted, and the analysis saw an empty directory. The run did exit 69. The server now
  gets the pinned version from the launcher, and a failed server leaves the mount in place.
- The kernel returns a short count when a later piece of a split read fails. No reply changes that, and the server cannot know at the
  first piece that others follow. It could only never answer, which hangs a failed run, or kill the reader, which the design forbids.
