# The records of committed tasks

## The problem

Each task kept its record in etcd for good. A year of the brief's lab, 1.1 million records, took a replica to 2 GiB, and its backup and restart exceeded their timeouts.
The size to hold is 5 million tasks in 20,000 datasets, within 1 GB.

The records cannot just go. They have the attempt's number, machine and outcome for `study status` and `report`, the names that a new task may not nest with,
and the attempt and file count with which [a version is compared](committed-results.md), also after the committed version is deleted.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Delete the records at the commit, and rely on the version's provenance | A deleted version would leave no task stale, and attempts would restart at 1 |
| An archive in a chunk on the storage nodes | Constant space in etcd. But a task's start would depend on storage nodes, and the archive needs its own confirmation, audit and collection |
| One record for each study | A transaction has at most 1 MiB, or about 20,000 tasks |
| **Compressed packs of up to 256 tasks, stored by column** | 56 bytes a task instead of 330, and one key instead of 256. The space is still linear in the distinct tasks, but reruns add none |

## The argument

1. A task is in at most one pack, and its own record overrides that. So a rerun writes only its own record, and 1,500 reruns do not compete.
2. Only a task that has ended and has no pending result is packed. Neither changes without a write of its own record, which the move compares and deletes in the pack's transaction. `gc` therefore reads no pack.
3. Each move rewrites the study's marker. A start that finds no record compares the marker, which also validates a replica's cached packs. A listing reads the marker before and after.
4. A discard first moves its tasks out of the packs, which changes nothing visible, and then deletes them in one transaction that compares the marker.
5. A commit resets `is_packed`. The leader packs each such study within seconds. An earlier release's records lack that field, so the same loop migrates them. A restore packs the backup before it writes.

## Scans

etcd limits a page by its count of keys, and 8,192 packs would be 100 MB. So each page's count follows the previous page's size, and the packs' keys sort before all small records.
A backup reads such pages at one revision, each from any replica and with its own timeout, and starts again if etcd compacts that revision. The embedded store has no revisions, and sends one page.

## Measurements

All nodes and the client on 4 CPUs of a busy machine, one run each. Memory is the peak of a replica with its etcd, including etcd's mapped file. The studies were restored from an extended backup, and have no versions.

| Catalog | Restore | Backup | Peak | Full restart | Peak after it |
|---|---|---|---|---|---|
| 1.1 million tasks in 730 studies, from unpacked records | | 2 s | 252 MiB | succeeded | |
| 5 million in 20,000, already packed, 268 MB | 56 s | 18 s | 1,179 MiB | 64 s | 659 MiB |
| The same with `GOGC=30`, which is the fix | 57 s | 15 s | 937 MiB | succeeded | 588 MiB |
| The same with each task's end time, as built: 279 MB | 55 s | 12 s | 925 MiB | | |

The first peak was unexpected: etcd keeps its last 5,000 log entries in memory, which is the whole restore.

## The upgrade of a large catalog

2fda4512 restored 1.1 million single records, and was stopped. The first two trials of `pinch cluster up` on those disks, on 4 overloaded CPUs, failed at its 180 s, so nothing was ever packed.
Its timeout now grows with the databases' size. A full scan also reads `tasks/` in 16 ranges, which lowered etcd's CPU time for a page from 0.45 to 0.28 s.
On 20 shared CPUs the start then took 163 s. The status of a study answered throughout, and 150 s later 3,220 records were left. A replica peaked at 1,252 MiB in that first start, above the stated 1 GB.

## Not done

- The results of a study that is never committed or discarded stay single records.
- Each replica lists all datasets every 2 s, which takes about a tenth of a core at 20,000.
- A join's steps still have a fixed timeout of 300 s, which the first start on several years of single records may exceed. The backup's client holds all records in memory.
