# Deletion and garbage collection

## Problem

A collector decides that a chunk is garbage and is then paused. A publisher finds the chunk present, skips the upload
and commits. The collector resumes and deletes it. Either party may be paused for any time, and clocks may be wrong.

## Options

None but the last was built; the others fail by argument.

| Option | Result |
|---|---|
| Delete only files older than a grace period | A deduplicated chunk is old, and a longer pause beats any period. |
| A lock with a lease | The paused collector's requests arrive after the lease ends. Without a lease, a crashed collector blocks publishing for good. |
| Reference counts | Each version would write millions of counts, and a rolled-back disk makes them wrong. |
| A fencing number for each dataset, stored on each node | A rolled-back disk forgets it. |
| **The placement's epoch as the fence** | Chosen. Nodes already get it by a linearizable read at start. |

## The argument

1. A collection begins with one transaction that records the current epoch *e* in the dataset as `collection_epoch`,
   and that validates the list of versions. It is refused while a publish is registered, unless forced.
2. A node runs the collection's deletions only while it is in epoch *e*, under a lock that holds back the next epoch.
3. A publish that registers later raises the epoch above *e*, in the same transaction, unless it already is. A node
   confirms a chunk only after it has reached that epoch. So each deletion either precedes the confirmation, which then
   reports the chunk missing, or is refused. Metadata replicas fence their manifest pages in the same way.
4. A publish that registered earlier cannot commit, because the commit compares `collection_epoch` with the value at
   registration. The publisher registers again, confirms everything again, and uploads what was deleted.

No step reads a clock, and nothing has to be released, so a crashed collector blocks nobody. If any manifest page cannot
be verified, nothing is deleted.

The registration only avoids wasted uploads. The first design used its presence as the commit's condition. But a second
attempt of the same command has the same ID, and would have made the first attempt's stale confirmations valid again.

## Runs

Garbage collection keeps every version, so it is enough that a version with a registered run cannot be deleted.
Admission is one transaction that compares the dataset's revision, writes the run and rewrites `admissions/DATASET_ID`.
A deletion reads that key, lists the runs, and compares the key in its own transaction. Whichever commits second sees
the other. Marking the version as "deleting" first would also work, but a crash would leave the mark.

A run's record does not expire by wall-clock time. A replica removes it after seeing the same revision for a day of
its own uptime.

## Costs

- Any epoch change stops a collection, which starts again up to 20 times. It may not finish during a migration.
- Repair can copy garbage back from a node that was down or not yet swept. The next collection removes it.
- The collector holds 8 bytes of each live digest in memory: see [large-versions.md](large-versions.md).
