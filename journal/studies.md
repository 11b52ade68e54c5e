# Studies: many tasks, one version, and where each file came from

## The problem

An array of 24 tasks that each ran `pinch save` made 24 versions, 23 of them incomplete. No machine could see which tasks had failed, and a version named
only its last save's inputs. The goals: one version of 1,500 tasks' results in 10 s, at most 0.5 s more for a task, and no acknowledged result lost.

## Where pending results live

Only the last option was built. The others fail by argument.

| Option | Result |
|---|---|
| A publish registration for each task, which already excludes `gc` | All are in the dataset's record, which each task would rewrite: 1,500 competing transactions, and a limit of 1,024. An abandoned study would block `gc` |
| A hidden version for each task | The audit would cover them, but each again rewrites the dataset's record, and every replica then reloads all versions |
| Files and paths in etcd | Unbounded records |
| **One record for each task, with the root page of its own manifest** | At most 217 bytes with its key in the benchmark. Tasks compare the dataset's record, and never write it |

## The argument

1. **Recording a result** has the conditions of a version's commit, in the same function: every chunk confirmed on both owners in the current epoch, which is above
   the last collection's, and the manifest on a majority of the replicas. The transaction also compares the task's record, which must have this attempt's random ID.
   A number would not do, since a discard restarts the numbers.
2. **A collection** lists the pending roots *after* its own transaction. A result that was recorded earlier is in the list. One that is recorded later was confirmed in a later
   epoch, which [fences the deletions](garbage-collection.md). An upload excludes no collection: if one intervenes, the task confirms again and uploads what is gone.
3. **A commit** cannot mark 1,500 records in one transaction, and a second step could be killed. So each result has a batch number. The commit first *seals* the open batch, then lists
   the tasks, and the version's own transaction sets `committed_batch`. A result that arrives meanwhile has the next batch, and stays pending.
4. A discard, a commit and a restore each change `change_count`, which the version's transaction compares with the seal's. So a slow commit can neither publish a discarded result nor undo a later commit.
5. *Lost* is only a label, computed from the time of the last renewal. A commit refuses running and lost tasks alike, so no clock decides a result.
6. **Names cannot nest.** A new task requires its ancestors' keys to be absent, rewrites a marker for each lower depth, and compares the marker of its own. One marker for the study would make all first attempts compete.

An attempt begins after the run is admitted and has locked its directories. Beginning it earlier would overlap a round trip, but a duplicate submission that the lock refuses would then supersede the healthy attempt.

## Provenance is in the manifest

A version's record cannot hold 1,500 commands, and a chain of versions breaks when one is deleted. A second tree beside the manifest would need its own collection, audit, replication and inheritance.
Items with a new key prefix get all of those unchanged, and the digest to cite covers them. They follow the inline data, so no listing loads them.

Each file's item has the mode and digest that its run gave it, and counts only while the file still has them. So `pinch publish` knows nothing about provenance, and cannot leave a false attribution.
The same items are the origin in the commit's three-way comparison, so that needs no earlier version either.

The costs: an export that is published again has another manifest digest, and a save's record stays in later manifests after its last file is gone.

## Recording paths

| Option | Result |
|---|---|
| The trace | It has only reads of data, no absent paths, and may be dropped |
| A message to the agent for each new path | A notification can arrive after the run's end, and a call costs a round trip |
| **An appended file, from a subclass of `Manifest`** | The mount and the handles both resolve names with two methods. No read passes through them, and the mount needed no change |

The file is opened for each record, since an analysis may close a descriptor and reuse its number. A reader that cannot write tells the agent, and the task is then stale on every other version.

| Microseconds, four alternating runs, at a load average of 100 | Plain | Task |
|---|---|---|
| First lookup of a path through the mount | 44 to 54 | 52 to 78 |
| The same through a handle; repeated | 13 to 15; 10 to 13 | 17 to 20; 10 to 14 |
| A cached read of 4 KiB through a handle | 7.8 to 9.3 | 5.8 to 8.8 |

A listing depends on its entries' content as well as their attributes: after READDIRPLUS, the kernel opens a listed file without a lookup. Directories' times are not compared, or each new subject would make every task stale.

## Processes without the run's variables

A child under `env -i` started an agent of its own, so `--stale-on` omitted its task. Such a process is now refused if a task's supervisor is among its ancestors.

| Option | Result |
|---|---|
| The child appends its version to the log, which it finds among the supervisor's descriptors (9e687226) | Built, and replaced. A child in its own user namespace, as under `apptainer --cleanenv`, could not read those descriptors |
| The child joins the run | `env -u PINCH_AGENT` is the documented way to leave a run, and the two look alike |
| A message to the run's agent or supervisor | An abstract socket is unreachable from another network namespace, so it would need the refusal too |
| **A refusal, by the supervisor's process name** | The name is readable from any user and network namespace. The remedy is to pass one variable |

A process that cannot see the supervisor, as in another PID namespace, and lacks the variable too is still unrecorded.

## Time

`python -m benchmarks.cluster.study DIRECTORY`: 3 replicas and 16 storage nodes on one ext4 disk, behind the emulated `wan` link (20 ms). Other work kept the load average at 55 to 100 on 32 cores.

The floor for a task is about 8 round trips (1 to begin, 2 to connect, then check, write, confirm, and 2 to record) and 3 rounds of syncs: about 0.25 s.

| Seconds that `--study` adds to a task of 2 s, median of 3 to 7 pairs | 5 kB | 105 kB | 10 MB |
|---|---|---|---|
| First version, at the highest load | 1.06 | 0.86 | 1.02 |
| Connecting and obtaining the placement during the run | 0.64 | 0.50 | 0.75 |
| Sending up to 32 MiB of chunks together with the pages | 0.36 | 0.42 | 0.64 |
| The same build, a later run (range) | 0.33 (0.30 to 0.80) | 0.45 (0.32 to 0.62) | 0.55 (0.51 to 0.81) |

The uploader's imports take about 0.4 s and 31 MiB of private memory. They overlap the analysis if the memory limit is at least 1 GiB. So the goal is missed in two more cases:
a task that ends at once pays 0.67 s, and one in a 256 MiB cgroup 0.54 to 0.62 s even over loopback. There the run's peak rose from 60 to 73 MiB, and 400 MB of results were stored within the limit.

| With 1,500 real tasks of 105 kB, one run, start of the command included | Seconds |
|---|---|
| `study commit`, in which the nodes hash all results again | 4.85 |
| `study status`; `report --study`; `gc` | 1.2; 1.4; 2.3 |
| `study tasks --stale-on`, before and after the commit | 3.7; 1.8 |
| A commit of one task with `--mixed-inputs` | 3.2 |

The commit's hashing grows with the results' size, and it holds their entries in memory.

## What went wrong

- The publisher created no version if no file differed. A rerun on a new input with equal files would then have stayed stale for good, so a study's commit always creates one.
- A task that was removed from a version came back to life when a new task had its directory as a parent.
- After a restore, only the storage nodes have a pending result's pages, and the collector asked only the replicas. It deleted nothing, but could not finish.
- The model's first failures were the test's: psutil's `open_files` looks up each path, which is a use of `{data}` from outside the run.

Without the pending roots in the collection, all three seeds of the model fail. Without the comparison of `change_count`, the two tests of interleaved commits fail.

## Untried, in order

1. Upload with the worker's own HTTP client. That would remove the 0.4 s of imports and their memory.
2. Audit pending results. The commit would then need no hashing, and a lost chunk would show before it.
3. Skip the check before each write, and the confirmation after it while the epoch is unchanged: two round trips.
4. Store the mount server's and the handles' paths exactly, in chunks, instead of widening them to 16 KiB.
