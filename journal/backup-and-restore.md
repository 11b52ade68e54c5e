# Restoring the metadata

## Problem

A backup is older than the storage nodes. Loaded as it is, it would give the next publish a number that a lost version
already had, let `gc` delete the lost versions' chunks, locate chunks by an old placement, lower the epoch that fences
deletions, and revive revoked tokens. Nothing would report any of these.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Format | An etcd snapshot: it bypasses the start gate, and does not work with the embedded store. Including manifest pages: storage nodes have two copies, which replicas already pull. | The records at one revision, with a digest. |
| Version numbers | The highest number, copied to storage nodes: it is exact only if each commit waits for them. Asking the operator, who cannot know. A margin for each dataset: it misses datasets that the backup lacks, and a second restore of one backup. | A *generation*: the epoch jumps to the next multiple of 10^9, and numbers start at 10^6 times the generation. |
| Placement | The backup's: it may name only nodes that are gone, and fewer groups than the nodes use. | The newest that a storage node knows. Each node saves its placement within a second, for this purpose only. |
| Garbage collection | A grace period: it ends silently. | A hold that only `allow-gc` releases. |

## The argument

- Every live member of the newest placement must answer, or be declared lost, and each newer placement names further
  nodes to ask. A placement that no node received moved no data. If all nodes restarted within a second of a change,
  the result is slightly old; a node hands over surplus chunks before it deletes them, so that loses nothing.
- The new epoch exceeds every earlier one, so a paused collector's deletions are refused. Each dataset's
  `collection_epoch` is raised too, so a paused publisher registers and confirms its chunks again.
- Every transaction of a restore requires that no placement exists, and the last writes it. Until then nothing can be
  published, admitted or collected, so an interrupted restore is repeated.
- The numbers are unique while a dataset gets fewer than a million versions in a generation.

## One surviving disk

`--bootstrap` on the last disk used to continue with its records. That disk may have been the one replica that lacked
the last commits, so it reused version numbers exactly as a plain restore would. A runbook step, "back up
at once and restore that", left a window. Now the supervisor renames the placement before it lets a second member
join, and the catalog stays unusable until `pinch metadata restore` has started a generation.

## Not built

The chunks and manifest pages of lost versions survive, and their roots could be found by scanning for pages that no
other page references. Today such a version returns only by publishing its source again.

## Found by the test

A revoked token worked for up to a second after a restore, under a lease that a replica had taken on the empty catalog.
The restore now waits out the lease before it writes the placement.

## Size

Synthetic records of 300 bytes, three etcd replicas on one busy machine, one run each. The first version read all
records in one request, which the client hedged to all three replicas; it exceeded the store's 5 s timeout. Ranges are
now read in pages at one revision, and a backup hedges after 30 s. The two changes were not measured apart.

| Records | Backup, before | Backup | Restore |
|---|---|---|---|
| 100,000 | 5.7 s | 3.4 s | 11 s |
| 300,000 | failed | 12 s | 34 s |
