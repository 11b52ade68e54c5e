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

A record first expired after a day without a renewal, so a job that was suspended over a weekend lost its version. A
suspended run cannot be told from a killed one, so the record now lasts as long as the run's capability, 30 days. A replica
must also have seen the same revision for a day of its own uptime, so a wrong clock removes no live run. The price is that
`delete` needs `--force` more often; its message counts the silent runs.

A run's mount serves background processes after the agent has gone, and the registration ended with the agent. Options:

| Option | Result |
|---|---|
| Keep the agent | Its cache would stay allocated for a daemon that never reads. |
| The mount server registers a run of its own | Either the end of the run waits for a replica, or there is a gap in which `delete` succeeds. |
| **The mount server takes over the agent's registration** | Chosen: one local message, and no gap. |

The takeover waits 50 ms for the processes to exit. Otherwise multiprocessing's resource tracker would cause one in every
run, and a batch system that kills the job right after `pinch run` would leave the record behind.

After a forced deletion, a read without a timeout can never complete. An error could become fill values with status 0, so it
keeps waiting. After 5 s its mount or agent asks whether the version exists, and writes the answer to the reader's standard error.

## Costs

- Any epoch change stops a collection, which starts again up to 20 times. It may not finish during a migration.
- Repair can copy garbage back from a node that was down or not yet swept. The next collection removes it.
- The collector holds 8 bytes of each live digest in memory: see [large-versions.md](large-versions.md).
