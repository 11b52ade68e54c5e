# Demand before prefetch on a node

**Problem.** A node served its connections in turn, 1 MiB each, and each connection in order. A demand read of 64 KiB took 0.7 ms on an idle
node, 31 ms beside 32 prefetching connections, and 180 ms behind its own run's prefetch. A user with 8 runs got 8 shares.

**Roofline.** A response cannot be interrupted within a write, so a demand read waits for one write of 256 KiB, about 0.3 ms, and for one disk access.

## Design

| Queue | Rule | Prefetch's minimum |
| --- | --- | --- |
| Event loop | A connection sends its first 256 KiB of demand at once. All else is queued by class and user, and an iteration runs one write | An eighth of the bytes |
| Connection | Demand overtakes requests whose head has not been sent, and says how many in `Pinch-Skip`. A response that has begun inherits its priority | Every 33rd response |
| Disk | Demand starts at once. After one that took 20 ms, prefetch has one call for 2 s, without readahead | That call |
| Cache | A hit is read in its write's turn, without a task. Demand repeats a prefetch's fill instead of waiting for it | |

A second connection for demand would need no header, but doubles the handshakes, which are what a herd overloads. It was not built.
`RWF_NOWAIT` submits reads to the disk even when it fails, so contended prefetch skips that attempt, and its hits take the thread too.

## Measurements

`benchmarks.scale.busy_node`: one node, TLS over loopback, against 70e357c, alternately, two trials each. The machine's load average was 40 to 100.
Each row isolates one queue. The cache's rule has a test, and no measurement.

| The small job | Another user | Before | After |
| --- | --- | --- | --- |
| Demand, ms: p50 | Idle | 0.70, 0.72 | 0.77, 0.74 |
| Demand, ms: p50; p99 | 32 scans from memory | 31, 33; 70, 61 | 1.1, 0.8; 17, 8 |
| Demand behind its own prefetch, likewise | The same | 178, 180; 294, 262 | 1.3, 1.4; 8, 13 |
| Prefetch, MB/s: its own; the other user's | The same | 38, 41; 911, 944 | 396, 444; 398, 454 |
| Demand, mean ms | 8 scans, disk of 300 MB/s | 68, 70 | 2.9, 4.0 |
| Those scans' MB/s | | 259, 259 | 265, 220 |
| Demand behind its own prefetch, mean ms | The same | 143, 148 | 10, 10 |
| Demand, mean ms | 8 scans, disk of 20 MB/s | 536, 509 | 97, 89 |
| Prefetch, MB/s: its own; the other user's | 8 scans, disk of 300 MB/s | 31, 33; 232, 237 | 41, 39; 228, 225 |

- **The p99 target of 2 ms is not shown.** The idle node's own p99 was 3 to 5 ms on this machine.
- **Costs.** From memory, the node takes 1.0 to 1.3 CPU s/GB instead of 0.9 to 1.15. While the disk is contended it takes 3.5 instead of 1.9, and
  all prefetch together lost up to 27%.
- The disks are blkio cgroups, which grant bytes in slices of 0.1 s. That probably explains the 90 ms at 20 MB/s. The slowest read there
  still took 1.1 s, presumably the first, which is what detects the contention.
- **Users do not share a disk equally while there is only prefetch** (last row): 24 calls are then in flight, and nothing is queued in the node.

## Equal shares of the disk

**Problem.** The last row above, and demand: a scan that outruns its prefetch reads on demand, and those calls were not queued at all.
This replaces the disk's row of the design.

**Roofline.** A small read waits for one access of each call in flight, so the disk must have as few calls as keep it busy.

- The disk is *contended* for 2 s after a read took 20 ms while two users were reading, or 0.2 s for one user.
- Reads then start in the order of each user's virtual time. Demand may borrow 32 accesses, and starts at once if its user has no other.
- A call reads a request's 1 MiB in accesses of 128 KiB, without readahead. `mincore` finds the page cache's hits, which bypass the queue.
- Hill climbing on the throughput sets the number of calls, from 1 to 16.

`benchmarks.scale.busy_node --scans 8 --disk-rate`, on an emulated disk that serves one request at a time and has no cache. Busy machine, one trial each.

| The small job | The other user's 8 scans | 20 MB/s: before | After | 150 MB/s, 8 ms a seek: before | After |
| --- | --- | --- | --- | --- | --- |
| Demand, mean ms | None | 5.3 | 4.8 | 17 | 13 |
| | Prefetch | 34 | 10 | 27 | 27 |
| | Demand | 625 | 10 | 233 | 24 |
| Demand, p99 ms | Prefetch | 633 | 109 | 295 | 61 |
| Prefetch, MB/s: its own; the scans' | Prefetch | 0; 7 | 9; 10 | 2; 22 | 21; 24 |
| | Demand | 0; 12 | 9; 10 | 1; 39 | 5; 9 |

Real runs, 20 ms from 6 nodes with disks of 20 MB/s, over an emulated switch. A small job's mean read beside another user's 8 scans, over its mean alone, two trials:

| Disks | Before | After |
| --- | --- | --- |
| Emulated as above | 2.3, 2.8 | 1.5, 1.3 |
| Limited by a blkio cgroup | 2.6, 3.4 | 3.0, 2.9 |

- **With blkio the target of 2 is missed.** It grants its bytes every 0.1 s, so a read waits for the next grant however short the queue is. Only leaving part of the rate unused would help.
- **Costs.** With seeks, a job that reads small blocks without pause takes the scans of demand from 35 to 7 MB/s. In the table's last cell the disk
  delivered 14 MB/s instead of 40, and in an earlier trial 32. The cause was not traced; the depth may have been 2.
- Failed: a depth from Little's law and a latency target. It settled at 2, and two interleaved calls seek at every access: 13 MB/s instead of 45.
- Failed: the lowest waiting user's time as the global virtual time. A user with one connection then got 7 MB/s against 14, or 3 against 17.
- On the event loop, a backlog of demand now takes only its users' shares from users who prefetch. That has a test, and no measurement.
- On an idle machine, a demand read beside 32 scans from memory has a p99 of 1.8, 1.8 and 2.3 ms (c8d7889).

## The load in a response

`Pinch-Load` is the larger of the event loop's CPU share and N / (N + 1), for a mean of N other connections that wait, over about 0.5 s. The second term covers
the disk and the link, whose capacities a node does not know. A proxy's or cache's waits for fills count too.

## Untried, in order

1. Pace the heavy users below the measured rate while a light one is slow, for disks with a token bucket.
2. Charge a read's time instead of its size, so that seeks count.
3. Promote a prefetch request once a reader waits for it. Today only a hedge does.
