# The audit

## Problem

Health came from reconciliation, in which a group's holders compare their files with each other. After both disks of a group
were emptied, they agreed, and `cluster status --check` passed with 5 of 16 chunks lost. Only the manifests say what should
exist, and at 40 TB they name 10 million chunks.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Nodes report losses that they notice | They notice neither an emptied disk nor a deleted file that nobody reads, and removed nodes report nothing. |
| A count or sum of digests for each group | Garbage and unfinished publishes change it, and it names no file. |
| `confirm` for every chunk, or the reconciler's inventory | A `stat` and about 40 bytes for each replica, in every pass. |
| `cluster status` compares | No alert fires unless someone runs it. |
| **Each metadata replica compares directory listings with the manifests** | Chosen. It has the pages already, and exports the metrics. |

- A replica keeps the first 8 bytes of each referenced digest in a sorted array, and extends it from a new version's new pages.
- A node lists names without `stat`. Its fingerprint of a dataset is the `ctime` of 256 directories, so an unchanged dataset is
  not listed. A directory that changed in the last 2 s gives a random fingerprint, since a second change may have the same `ctime`.
- Listing is limited by the count of files and not by time. A time limit would let one silent node delay the next result.
- Files are named by a second walk of the manifests, only when there is damage. A page that versions share is read once.
- A manifest page that the storage nodes have lost is written back from the replica. Publishing the source again restores
  the data chunks, but not the old pages if modification times differ, and health would never return.
- A quarantined file no longer makes the cluster unhealthy by itself: it stayed until `gc` after its version was deleted.

## Measured

`python -m benchmarks.cluster.audit DIRECTORY large 10000000`: 3 replicas and 16 storage nodes on 22 shared vCPUs at a load
average of 20 to 45, with 20 million empty hard links on tmpfs. One run. Cold disks were not measured.

| Step | Time | CPU of all storage nodes |
|---|---|---|
| From the start of the three replicas to `healthy` | 27 s | 127 s, for three audits |
| `status` between two audits | 0.03 s | under 0.1 s |
| From the loss of a chunk, just after an audit, to its report | 244 s, of which 200 s are the rate limit | 182 s |

The largest replica peaked at 411 MiB.

## What it misses

Files are [inspected](bugs/bug-K2-damaged-file-counts-as-copy.md) since these measurements. Damage that leaves a file's status as it is
counts as a copy until a read, `verify` or the scrub quarantines it. A node of release 0.1.0
is [listed by its inventory](bugs/bug-F230-audit-assumes-copies.md).

False losses during a migration were looked for and not seen: with 4,000 chunks, repair at 1 MiB/s, a growth from 3 to 6 nodes and three drains,
none of 41 statuses, 37 of them during a migration, reported a lost or single chunk.
