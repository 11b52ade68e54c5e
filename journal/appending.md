# Appending, importing and saving results

## Problem

Adding one session to a 20 TB dataset needed all 20 TB on the publishing machine. Three steps followed the version's size:
building the manifest, confirming every chunk, and the metadata replicas' walk of every page.

## Deriving a version

- **Manifest.** Sorted edits are merged into the base's tree. A subtree without an edit is reused if the builder is at a page
  boundary on its level and all below. In 240 seeded cases the root equals that of a full build (`test_derivation.py`).
- **Replicas.** One that has stored or verified the base lists its pages from the inner ones, about 1 in 300, and skips them.
  Any other walks the whole tree, so the first append after a restart can be slow.
- **Collection.** The commit's transaction requires the base to exist. Every collection until then has kept its chunks.
- **Inherited chunks.** Confirming 5 million one by one would follow the version's size. The publisher instead
  [waits for a new audit](#inherited-chunks), which the table under "Times" does not include, and commits in that epoch.

## Conflicts

| Option | Result |
|---|---|
| A lock for each dataset | Not built: a killed rig would block the others. [The queue](#the-commit-queue) only advises |
| The replica merges | Not built: it would need the source's items and every conflict rule |
| **Compare the latest number at the commit, and derive again** | Chosen. Chunks are uploaded once. Many small appends can delay one with very many files |

Replacing a file needs `--overwrite`. Otherwise two rigs that write one path would get an error or a silent overwrite depending on
which started first. With `--overwrite` or `--remove`, a path that others have changed since the start is still a conflict.

A lost race first registered the publish again, which rewrites the dataset's record and failed the others' transactions. Without that, 32
concurrent appends take 11.2, 13.0 and 15.3 s instead of 15.6, 20.3 and 18.8 s.

## Unchanged files

The manifest has no ctime or inode, so the proof is local: a table of digests, each with a checksum of the file's status. A digest enters it
only if a read lease showed that nobody could write without changing the ctime ([publishing](publishing.md#writers-that-use-mmap)), on a
file system that stores a real ctime. It holds no content: an inline file's data comes from the previous manifest.

The nodes still hash their replicas. With a source in the page cache that dominates, so the table saves reads but little time. For inline files
it is a loss there; cold or slow sources were not measured.

| Unchanged tree | Reading everything | With the table |
|---|---|---|
| 1 GB | 2.59, 2.19, 2.15 s | 2.19, 2.31, 2.19 s |
| 8,000 files of 8 kB | 2.55, 2.33, 1.83 s | 2.53, 2.12, 1.95 s |
| 20,000 files of 1 kB | 2.54, 2.17, 2.16 s | 3.28, 3.01, 2.64 s |

Filling it takes the first publish of those 8,000 files from 2.80, 2.66 and 2.47 s to 3.08, 2.68 and 2.80 s.

## Imports

The same table, with the ETag as the status, resumes an import inside an object. An object is described again after each batch, so that no
other revision's digest is cached, and the whole listing is compared at the end. nginx derives ETags from the size and mtime, so digests
from HTTP are dropped after a success. fsspec downloads a whole object for each range if the server ignores `Range`, so that is probed first.

In batches of 2,048, one process imported 5,000 objects of 8 kB, in 24.6 s. Batches of 128 start more processes: 7.6 s (one run each).

## Times

`python -m benchmarks.cluster.append DIRECTORY large small sources`. All figures on this page are measured on one machine, over
loopback with 4 storage nodes, at a load average of 10 to 45.

| | 1 MB | 1 GB |
|---|---|---|
| Publish alone | 0.96, 0.65, 0.64 s | 2.33, 2.85, 2.42 s |
| Append to 5 million chunks in 20 files | 1.35, 0.98, 0.89 s | 2.42, 2.44, 2.12 s |
| Publish alone, on tmpfs | 0.80, 0.83, 0.88 s | 5.46, 3.19, 2.89 s |
| Append to 5 million files, on tmpfs | 1.95, 0.96, 0.83 s | 3.28, 3.08, 2.67 s |
| `pinch save` | 1.79 s | 2.91 s |
| Import from MinIO; again | 1.62; 1.74 s | 3.38; 2.36 s |

These appends upload 49 and 89 kB of manifest pages more than a publish alone.

## Inherited chunks

Every append first had the nodes hash the whole dataset: 1 to 2.5 hours for 20 TB on 16 nodes. That pass proves little, since a file can rot while it runs, and an append adds no risk
to the base's own files. It is now `--verify-base`. The inspection stays: one `stat` for each file, and a hash of those that have changed. A verifying audit has its own task on the replica,
since appends would otherwise wait hours for the shared one.

Measured over loopback with 4 nodes on ext4, at a load of 28 to 56, with the inodes in the page cache:

| | Seconds |
|---|---|
| 1 MB alone | 0.92, 0.98, 1.04 |
| 1 MB appended to 200,000 chunks, 100,000 files on each node | 2.65, 3.17, 3.12 |
| 1 GB appended to a synthetic manifest of 5 million chunks (20 TB), which are all one file | 3.80, 4.87, 5.70 |

So the audit costs 20 µs for each file of a node. 20 TB on 16 nodes are 625,000 files each: **17 to 19 s for 1 GB, extrapolated.** Cold inodes on hard disks would take much longer.

### Waiting for repair

| Option | Result |
|---|---|
| Wait until every placement group has two replicas | An append of 2 bytes to a dataset of inline files waited for another dataset's 400 MiB |
| Wait for the groups of the dataset's data chunks | That append took 1 s. But it waited for the chunks of other versions, of removed files and of other datasets in those groups, and for every restarted node's reconciliation |
| **Rely on the audit** | Chosen. It counts exactly the files of the inherited chunks |

The audit had been rejected for two reasons. It misses a node that dies after it was listed: each poll now probes the nodes, and an audit is outdated once a node has gone or has gained a damaged group.
The epoch cannot serve for that, since a migration changes it faster than a large audit ends. And it reports a chunk as lost while both holders are merely down: a loss is final only if no damaged chunk's group awaits repair.

The wait used to restart with each repaired group, so it could last for hours without a word. It now prints a notice and ends after `--timeout`. Repair does not yet prefer the chunks that a publisher waits for.

## The commit queue

Each lost race derived the manifest again, downloaded all versions, and backed off. Of 256 concurrent appends, 19 committed in 100 s on 2 cores.

A publisher now takes a lease from a queue in the replica's memory before its last derivation. The transaction's comparison is unchanged, so the queue needs no durability and no agreement among replicas.
A waiter whose connection has closed, or that has stopped polling, is skipped: at first 52 paused waiters each got the lease, and delayed the next append by 39 s. A lease lasts 1 s, so that is what a killed or paused holder costs. A publisher that loses a race asks for twice its attempt's time more, up to 60 s,
so that small appends cannot starve a large one. Renewals were not built: a long derivation blocks the event loop that would send them. Only new versions are downloaded, under a digest of the known ones.

**The queue widened an old window.** A confirmation counted for as long as the epoch stayed, so suspended appends committed with one copy after a node had restarted empty, and after the status had named a lost chunk.
A commit now states its confirmation's age. The replica refuses it if a node has since gone silent or gained a damaged group, or if an audit has found new damage, and the publisher confirms everything again.

`python -m benchmarks.cluster.concurrent_appends DIRECTORY 16 64 256`, 32 cores at a load of 30 to 75, ext4, 3 replicas:

| Appends | Seconds | The replicas' CPU s |
|---|---|---|
| 16 | 3.4 | 4.8 |
| 64 | 7.7 | 25 |
| 256 | 48.9, 37.1 | 153, 128 |

The replicas' cost for each append grows with the number of versions, probably because each change of the dataset's record makes a replica read all versions again. Reading only new ones needs a record of deletions, and was not built.
