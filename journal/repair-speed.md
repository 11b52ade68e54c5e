# Faster repair

**Problem.** A dead node of 4 TB took 2.1 hours to repair on an idle cluster of 100, by calculation. Each receiver pulled 24 MiB/s whatever the load, and only 21 took part.
A node with a million chunks was healthy 64 s after a restart, since it and its partners took the status of every file, and did so again each hour.

**Roofline.** 4 TB in 30 minutes is 2.2 GB/s: 20 links of 1 Gbit/s at each end, evenly loaded.

## The rate

A node now limits its pulls, and separately its answers to pulls, only while it serves 10 or more read requests a second. The limit stays 24 MiB/s.
A stated `repair_bytes_per_second` is still a fixed cap. Rebalancing pauses while repair makes progress, so a repair that is stuck does not stop it.
Feedback from the readers' latency was not built: a node cannot see the queues of its link.

`benchmarks.cluster.repair --size 10GB`, 16 nodes on loopback and tmpfs, load average 40, one trial each. About 1.2 GB were copied.

| | Before | After |
| --- | --- | --- |
| No reader: seconds from the verdict to two copies | 6.1 | 0.8 |
| One reader of the sources: seconds | 4.2 | 6.0 |
| Its mean read of 1 MiB before and during the repair, ms | 1.71, 2.77 | 1.69, 1.84 |

With readers, repair is no faster, and may be slower, since the sources are limited too. No trial had a limited link or a hard disk.

## The spread

**Wrong guess: the receivers are the limit.** The sources were. Among 21 groups with random partners, two or three usually share one, which then sends twice or three times its share.
More groups alone help slowly: 41 groups among 99 partners still put three on one more often than not. So a tie between equally full nodes now goes to one that shares no group with the partner yet.

Minutes for 4 TB, calculated from the placement code with the busiest source or receiver at 115 MB/s, over up to 20 dead nodes:

| Nodes | Groups | Median; worst, before | After | Pairs of nodes that share a group | Map, kB |
| --- | --- | --- | --- | --- | --- |
| 16 | 256 | 91; 109 | 72; 91 | 87%, now 100% | 1.2 |
| 100 | 1,024, now 2,048 | 57; 83 | 14; 29 | 19%, now 41% | 5.2, now 9.3 |
| 300 | 4,096 | 42; 43 | 21; 43 | 9% | 20 |
| 300, rejected | 8,192 | | 11; 21 | 18% | 37 |
| 1,000 | 8,192 | 36; 68 | 36; 36 | 2% | 46 |

Every run downloads the map at its admission, so 16 groups for each node stop at 4,096. The number of nodes that repair therefore peaks at about 40, and is 16 at 1,000 nodes.
At 100 nodes a second loss hits a shared group twice as often, in a quarter of the time. Groups split only when nodes are added, so an existing cluster keeps its layout.

## The comparison

An owner sends a hash of its names in the group for each dataset, and a holder lists only the datasets whose hash differs. Until the owner has reconciled the group, the hash covers the sizes too.

**Wrong guess: names suffice, since the audit's inspection finds a truncated file.** Tests lost data in two ways. The audit skipped datasets without a version, and so a study's uncommitted results.
And a file that shrinks below the file system, as in fsck, keeps its ctime. The hourly pass still compares only names, and the audit now inspects every dataset.

| CPU seconds for a million files, tmpfs, load average 40 | |
| --- | --- |
| The hashes of all groups' names | 1.5 |
| The status of all files, which hashes with sizes add | 6.4 |
| A listing with sizes | 9.0 |
| The audit's inspection | 7.3 |
| Of it, `os.stat` | 3.6 |

**The target of 10 s is missed for the cluster's status.** It is healthy only after a new inspection, which takes the status of every file. With `benchmarks.cluster.audit` on two nodes with a million hard links each,
a status took 39 s, and 85 s after a restart, which includes two audits. One guard against hangs for 16 files instead of one made that 23 and 53 s (the layouts differed, and the load was 45).

## Untried, in order

1. Inspect a node's datasets in several processes, or skip directories and files that the kernel's change notifications show as untouched.
2. Give the groups that a waiting append needs priority.
3. Hashes of smaller ranges, so that a node that missed one append does not list that dataset's whole groups.
