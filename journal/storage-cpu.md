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
| Threads that encrypt and send | Not built: the Python share would limit them to a few cores, and they do nothing for disks. |
| Processes that share a port | Not built: hot chunk tables, load shedding and revocations would have to be shared. |
| One node with several disks | Not built: placement, repair and the disk monitor would all need partial failures. |
| A supervisor of several nodes | Rejected: at each start it would have to find the nodes' data on disks that may hang, and systemd already supervises. |
| **`node add --per-machine`, and one `node join` for all nodes and disks** | Chosen. Placement and failure detection already treat a machine as one, and no stored format changes. |
