# A storage node's CPU, and machines with many cores

**Problem.** On real machines a node took 3.2 s of CPU for each GB that it sent with TLS, and a node uses one core and one disk.
The figures below are from one shared machine over loopback, where the sender also pays for the receiver's TCP work and wake-ups.

## The floor

A loop that reads 256 KiB from the page cache and sends it, in CPU s/GB, two runs each:

| Variant | s/GB |
|---|---|
| No TLS | 0.41, 0.48 |
| No TLS, `sendfile` | 0.45, 0.53 |
| `ssl` (OpenSSL 3.0) on the socket | 1.00, 1.06 |
| The same with `TCP_CORK` | 0.95, 0.98 |
| `ssl` with a memory BIO | 0.93, 0.77 |
| pyOpenSSL (OpenSSL 4.1) on the socket | 0.89, 0.75 |
| **The same with `TCP_CORK`** | 0.69, 0.85 |
| pyOpenSSL with a memory BIO | 1.55, 1.92 |

AES-256-GCM alone takes 0.26 s/GB in OpenSSL 3.0 and 0.12 in 4.1, which uses VAES. The floor with TLS is therefore about 0.55 s/GB.
The machine's kernel has no TLS module, so kernel TLS was not tried. The gain of `TCP_CORK` by itself is within the noise.

## The node

`python -m benchmarks.cluster.serve DIRECTORY --host NAME --compare OLD_PYTHON`, medians of 3 alternating passes, in s/GB:

| Request, pipelined | 585ef15 | `TlsTransport` |
|---|---|---|
| 64 KiB, 1 | 1.29 | 1.23 |
| 64 KiB, 16 | 1.36 | 1.38 |
| 512 KiB, 1 | 0.75 | 1.02 |
| 512 KiB, 8 | 1.04 | 0.65 |
| 4 MiB, 2 | 0.88 | 0.73 |

Wrong guess: that copies and the cipher were most of the cost, so that this would halve it. In the profile for 512 KiB, the kernel has
63%, OpenSSL 16% and Python 14%; for 64 KiB, 53%, 10% and 29%. For large ranges, half of the old cost is below the floor.

With `--cold` (one pass), a 64 KiB request takes 450 to 650 µs, five to seven times a warm one, and 4 MiB ranges take 1.45 s/GB. The disk reads
1.00 times the bytes sent. Wake-ups and task switches lead the kernel's part of that profile. That path is unchanged.

## Cores and disks

| Option | Result |
|---|---|
| Threads that encrypt and send | Reverted: see below. |
| Processes that share a port | Not built: hot chunk tables, load shedding and revocations would have to be shared. |
| One node with several disks | Not built: placement, repair and the disk monitor would all need partial failures. |
| A supervisor of several nodes | Rejected: at each start it would have to find the nodes' data on disks that may hang, and systemd already supervises. |
| **`node add --per-machine`, and one `node join` for all nodes and disks** | Chosen. Placement and failure detection already treat a machine as one, and no stored format changes. |

## Send threads: built, measured and reverted

**Goal.** 2.5 GB/s from one node process, so that existing clusters use all cores with no new node and no moved data. OpenSSL and the kernel take
over three quarters of the time and hold no interpreter lock, so the calculated ceiling was 3 GB/s or more.

Above 0.6 cores, up to 8 threads encrypted and sent writes of 1 MiB (fff964b6), and also copied them from the page cache (84e76c60).
`benchmarks.scale.busy_node --job demand --scans 32`, TLS over loopback, chunks in the page cache, on an otherwise idle virtual machine, three alternating trials:

| | One thread (c8d7889) | Send threads, 8 cores with the clients | 16 cores |
|---|---|---|---|
| Storage node, MB/s | 845, 810, 653 | 1,238, 1,029, 1,059 | 753, 1,014, 1,107 |
| CPU s/GB | 1.3, 1.3, 1.6 | 1.7, 2.1, 2.1 | 2.4, 1.9, 1.8 |
| Of that, on the event loop | all | 0.4, 0.5, 0.5 | 0.5, 0.4, 0.4 |
| A demand read meanwhile, p99 ms | 1.8, 1.8, 2.3 | 6.3, 7.1, 7.3 | 12.0, 9.1, 9.0 |
| Cache node on 16 cores, MB/s | 586, 386, 391 | | 421, 442, 446 |

- Wrong guess: that the event loop's CPU time is the ceiling. The loop was only half busy, and more cores did not help. The likely cause is that each
  of a request's 15 or so system calls hands over the interpreter lock, which wakes another core. That was not traced.
- The gain of about 45% tripled the demand reads' p99, which meets its target without threads, and cost half as much CPU time again. It was reverted (41a872fd).
- On a busy machine, the copy in the thread took the loop from 0.55 to 0.30 s/GB, with no gain in throughput. Reusing buffers, and keeping the lock during
  short calls (5d9f3bda), left the demand reads' median at 3 to 4 ms against 1.2.
- Verifying a cache's hits in threads took 3.7 s/GB instead of 2.0, and was slower. One read for adjacent slots changed nothing.

**One node therefore sends 0.65 to 0.85 GB/s, and a machine needs four for 2.5 GB/s** (calculated). That is not the default.

## Untried, in order

1. Reader processes under one node, each with its own port in the cluster map and a copy of the revocations. The disk scheduler and the hot chunk table would be per process.
2. `pinch node join` registers a node for each disk and each two cores itself, since only it knows the machine.
3. The threads again, on a Python without the interpreter lock.
