# Failing disks and deduplicated replicas

## Problem

A heartbeat was answered from memory. A node whose disk returned EIO stayed `live` and reconciled, so its chunks kept one copy,
and every publish failed on it. With a hung disk, `publish --timeout 20` was still waiting after 230 s. After an unmount, it said
"absent" for every chunk, and listed none to its peers as a reconciled owner.

## What a failed node does

| Option | Result |
|---|---|
| Exit, and let systemd restart it | Not built. A process with a thread in uninterruptible sleep cannot exit, nothing can state the cause, a read-only disk stops serving a last copy, and the restart adopts a bare mount point |
| Mark its groups damaged, and carry on | Not built. Every cache of the disk's state, and etcd's membership, would need its own reset |
| `exec` after the recovery | Not built. It repeats `--bootstrap`, and exits if the disk fails again during the start |
| **Refuse all but chunk reads, and after the recovery run the node again on a new event loop** | Chosen. A restart already trusts nothing on the disk ([repair](repair.md), [metadata store](metadata-store.md)), so one mechanism serves both roles |

The end of the old loop waits for its threads, so a deletion that hung cannot complete in a later epoch. The node's own verdict needs no
failure timeout, and is not delayed when many nodes share the disk.

A probe every 5 s leaves a window in which a replaced directory looks empty. Every operation that reports a file as absent, listed or
stored therefore compares the directories' inodes afterwards. Open descriptors keep those numbers from being reused, and are closed on a
failure, since they would also keep the failed file system mounted.

## Hung or busy

A fixed limit for each operation cannot serve both. A completed operation is no evidence either, because cache hits complete on a hung
disk. The evidence of a busy disk is an operation of the same direction that *waited* (0.1 s or more) and then completed. An operation is
one file or one sync, not one request. A sync also waits for other processes' data, so the device's write counter extends the limit, but
only threefold: on a shared device it always advances. Time is counted in ticks of the event loop, so a paused node finds no hang.

Measured on one machine: 3 nodes, one of them on a loop device under a blkio throttle, during a run and a publish of 96 MiB unchanged and 64 MiB
new with `--timeout 20`. One run each.

| Throttle | Verdict | Publish | Run |
|---|---|---|---|
| 1 MiB/s | none | 92 s | 2.2 s |
| 10 operations a second | none | 13 s | 2.6 s |
| Reads at 2 bytes a second | dead; healthy 8 s after the throttle ended | 19 s | 1.9 s |

Under the checker's load, a storage node's chunks had two other copies 2.4 s after EIO, 3.6 s after a read-only remount, 2.0 s after an
unmount and 21 s after a freeze. 0.1.0 still counted the node after 60 s.

## Unreadable files

One unreadable file is a bad sector, and is quarantined. Doing that for every file would empty a node whose controller has failed for a
minute, so the third in 10 minutes fails the disk, and each scrub pass restores quarantined files that verify. A fault may spare the probe
file, so the recovery repeats the operations that failed, and a relapse lengthens the next absence.

The quarantine used to compare inodes to spare a file that had replaced the damaged one. That fails if the number is reused, or if `open`
itself failed. It now reads the file again under the lock that writers take to rename.

## Deduplicated replicas

A confirmation compared sizes, so a publish acknowledged corrupt replicas, and a handoff deleted a valid copy in favor of one.

| Option | Result |
|---|---|
| Trust a file whose ctime precedes its last scrub | Not built. It catches a test's `dd`, but bit rot changes no time, and a pass over 2.5 TB takes 2 days |
| Compare the block table, or sample blocks | Not built. A flipped bit elsewhere counts |
| Upload everything again | Not built. It costs the network 40 TB for 20 TB, and the disks as many writes |
| **The owner hashes the file, with `O_DIRECT`, when the uploader asks what it lacks** | Chosen |

The publisher reads and hashes the whole source anyway. The nodes read twice as much, but in parallel with it and with each other, and send
nothing. Direct reads see the disk instead of a cached copy, and evict no hot chunks. The final confirmation hashes only on nodes that became
owners during the publish, and a chunk that recurs, such as one of zeros, is hashed once in each process.

Measured on one machine at a load average of 25 to 40, where the source and all 4 nodes share one disk, which is the worst case. Alternating runs of
0.1.0 and this design:

| Publish | 0.1.0 | Now | The nodes' CPU time now |
|---|---|---|---|
| 2 GiB, first (one run) | 6.6 s | 7.1 s | 26 s |
| 2 GiB unchanged, cold source | 2.9, 2.5, 2.7 s | 4.7, 4.4, 6.3 s | 3.0 to 3.3 s |
| 20,000 files of 8 KiB, first | 6.9, 6.2, 7.4 s | 8.4, 7.0, 9.6 s | 20 to 27 s |
| The same, unchanged | 3.1, 2.4, 2.8 s | 6.2, 6.2, 5.5 s | 13 to 17 s |

By extrapolation, an unchanged 20 TB on 16 nodes costs each 2.5 TB of reads and half an hour of CPU time: 3.5 hours at 200 MB/s, while the publisher
needs 5.5 hours at 1 GB/s. In one thread on tmpfs, the disk monitor adds about 20 µs to the three operations that store a new chunk.

## Wrong guesses

- A status code of its own for a failed disk broke clients that fail over only on 503. It is a 503 with a fixed prefix.
- Each missing chunk first cost a second `open` and a check of the directories, in every first publish. The check is now once for each request.

## Left out

Repair does not copy from a failed disk, even a readable one. If that disk has a chunk's last copy, readers get it, and the status waits for the node.

## Detection times

Every node watches its own disk operations. Every 5 s, it also writes, syncs and reads one block, and a storage node reads a
block of a random chunk.

| The disk has failed when | Noticed within |
|---|---|
| A write, sync or listing returns an error other than a lack of space | 5 s |
| Three chunk files are unreadable within 10 minutes. Fewer are repaired as damaged chunks | 15 s, if all are unreadable |
| The data directory is unmounted, moved or replaced | 5 s, and before the node says that a chunk is absent or stored |
| An operation has waited for 15 s while no other waiting one completed | 20 s. For a write, 50 s if the device is writing other data |
| An operation has waited for 120 s on a busy disk | 125 s |

A storage node is then `dead` at once, and its chunks are copied from their other replicas. It still serves what it can read,
and copies from the failed disk any chunk that the audit finds lost.
A metadata replica is `failed`, and stops its etcd member. `pinch cluster status` names the cause, and `PinchDiskFailed` fires.

The node closes its files, so that the disk can be unmounted and repaired. Once the probes and the operations that failed have
worked for 5 s, it rejoins as after a restart. If the disk fails again within a minute, the node stays out for 15 s, then 45 s,
and so on up to 10 minutes. It does not adopt an empty directory, which may be a bare mount point: restart it to use a new disk.
