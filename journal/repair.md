# Failure detection and repair

## Problem

After a node dies, returns with an old or empty disk, joins or drains, each chunk must get back to two nodes. No step
may delete a last copy, count a node that lacks chunks, or report a chunk absent because it has not arrived yet.

## Options

| Option | Result |
|---|---|
| A coordinator walks the manifests and orders each copy | Not built. It would notice a chunk that is lost on both nodes, but its work grows with all versions, and it misses chunks that are not committed yet. |
| Record on disk which groups are complete | Not built. A rolled-back disk carries a valid record. |
| **Each owner lists the other holders' chunks and pulls what it lacks** | Chosen. Repair, rebalancing, restart and a replica's page catch-up are one mechanism, and every node works in parallel. |

The cost: a chunk that is lost on both nodes without being quarantined is noticed only when it is read, or by
`pinch verify`.

## The argument

A group's *holders* are its owners and its sources, the former owners. By the [publish invariant](publishing.md),
each committed chunk was acknowledged by at least two holders. A node's state is in memory only. At start, and after a
quarantine, it is *damaged* in the group: it may lack chunks that it acknowledged.

**Reconciling.** An owner lists the other holders, in an epoch in which it is an owner, and pulls the union. Versions
that commit later confirm their chunks on it directly. It is *reconciled* if one of these holds:

1. Every holder answered.
2. At most one holder, itself included, is silent or damaged, so one of the two that acknowledged each chunk is intact.
3. Another owner is reconciled.

Otherwise it keeps the copies, stays uncounted, answers 503 for what it lacks, and tries again. Sources leave the
placement only when all owners are reconciled, so a dead node that may hold the only copy stays listed.

A source or a new owner also stops being damaged once it has [pulled the chunks that have one copy](bugs/bug-F339-restart-during-migration.md).

**Deleting surplus copies.** A node deletes a chunk of a group that it does not hold only after all owners, or [enough other holders](full-disks.md#migrations-beside-a-full-node), hash and confirm the
chunk in epoch *e*, and only while it is itself in *e*; a lock keeps the epoch from changing during the deletion. A
node's epoch never decreases, even across restarts, because it begins with a linearizable read. Take the deletion of a
chunk with the highest epoch. Its two confirmers held the chunk as owners in that epoch and could delete it only in a
higher one, so both still have it. Owners that lack the chunk are sent it first.

## Failure detection

Replicas probe nodes; nodes send nothing by themselves. A probe tests the direction that readers use, `pinch cluster
status` can probe afresh instead of showing an old report, and a node must reach the prober's epoch to answer, so one
that cannot reach the metadata replicas is declared dead too.

There is no leader: the service beside etcd's leader can be paused while etcd runs on. Any replica may commit a change
by compare-and-swap, after asking its peers whether they reach the node. A verdict needs three failed probes as well as
the timeout, so a replica that was itself paused declares nobody dead. A wrong verdict costs only copying.
A node that reports [a disk failure](disk-faults.md) is dead without a timeout.

## Measurements

`benchmarks.cluster.repair`: 16 nodes on one machine, tmpfs, loopback, load average about 20 from other work. Only the
killed node's share of 20 GB is stored.

| Copied | Declared dead after | 2 replicas after a further | Mean 1 MiB read from the sources, before and during |
|---|---|---|---|
| 2.75 GB | 11.3 s | 10.1 s | 2.49, 2.74 ms |
| 2.35 GB | 10.7 s | 9.8 s | 2.81, 2.76 ms |
| 2.54 GB | 11.1 s | 9.7 s | 2.35, 2.82 ms |

A fixed limit of 24 MiB/s on the receiver set those times. [repair-speed.md](repair-speed.md) replaced it. Loopback shows only the CPU cost to readers.

`test_random_cluster_faults.py`, with seeds 1 to 6 and 50 rounds each, injected 300 kills, pauses, empty disks and
rollbacks while 1,527 versions were published, read back, deleted and collected. No check failed.

The fault tests fail, as they should, on each of these changes: trusting any union, deleting surplus copies without
confirmation, writing to one owner, ignoring the confirmation's result, accepting a manifest on one replica, joining
without the page copy, deleting in any epoch, and committing after a collection began.

## Wrong guess

Sources were first dropped as soon as each group settled. Every drop is a new epoch, which restarts listings and
commits, so a long migration would have disturbed them several times a second. They are now dropped every 10 s, or
when the last group settles.
