# The mount

**Problem.** Every read through FUSE is a round trip between processes, and a failed read must never look like data.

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
scan of a map still runs at 1.0 to 1.4 GB/s with 32 KiB.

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

`FUSE_NOTIFY_STORE` could push prefetched pages into the page cache and remove the round trip altogether. It was not
built: those pages would be a cache outside the budget, and the reads that they serve would vanish from the trace.

## Failure

- `FUSE_INTERRUPT` is ignored: `np.fromfile` turns an interrupted read into a truncated array. A request is given up only
  when its thread has a fatal signal pending. Ctrl-C reaches stalled reads through the launcher, which fails the run.
- `auto_unmount` was rejected. The agent and the mount server run in their own sessions and clean up when the launcher's
  pipe closes, and the next run removes the mount of a job that was killed whole.
- Bug found by the promise checker: the mount server made its own admission request, which could fail while the
  launcher's succeeded. It then unmounted, and the analysis saw an empty directory. The run did exit 69. The server now
  gets the pinned version from the launcher, and a failed server leaves the mount in place.
- The kernel returns a short count when a later piece of a split read fails. That cannot be prevented from user space.
