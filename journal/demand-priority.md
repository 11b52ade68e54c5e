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

## Untried, in order

1. Size the disk's queue by the latency of all calls, as Kyber does. It would fix the last two points, and may cost a hard disk its throughput.
2. Report the queue's length in each response. Nothing prices prefetch by it yet.
3. Promote a prefetch request once a reader waits for it. Today only a hedge does.
