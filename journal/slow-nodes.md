# Avoiding a slow node

**Problem.** The router chose the replica with the shorter queue. A node that was slow but answered kept half of its chunks' reads, and its
responses raised the one latency estimate that delays all hedges.

**Design.** A response's time is divided by the blocks that were queued on its connection, plus those of a round trip. That one number covers latency
and rate. A node's *slowdown* is the geometric mean of its ratios to the cluster's, and multiplies its queue. Below 3 it counts as 1, so a healthy cluster
is routed as before. It halves in 10 s without responses. A slow node's times are divided by it before they enter the hedge delay.

12 nodes in their own network namespaces, 20 ms away over an emulated switch. Three runs read through handles for 12 s, and one node's link changes 4 s
after their start. One trial each, on a busy machine; every compared read was right. The builds differ only in this change.

| The node's link | Random 4 MiB, p99 ms | Its MB/s | Random 64 KiB, p99 ms | A scan's MB/s |
| --- | --- | --- | --- | --- |
| Normal | 127 to 114 | 71 to 75 | 59 to 49 | 87 to 88 |
| 100 Mbit/s | 411 to 195 | 48 to 71 | 153 to 44 | 70 to 87 |
| 10 Mbit/s | 3,619 to 74 | 31 to 79 | 257 to 40 | 88 to 89 |
| Round trip of 200 ms | 229 to 163 | 65 to 70 | 158 to 87 | 88 to 86 |

Each run still pays for finding the node: the slowest read took 0.2 to 0.44 s. It pays again whenever the estimate has decayed, which these trials were
mostly too short to show. A slow replica behind a proxy is counted against the proxy. The first version of the route choice took 14 µs, and now 6.

## Early hedges

**Problem.** At 20 ms, a link at a tenth of its rate makes a request only 3.5 times slower, which is near the threshold. Over 30 s, 2% of the reads took 0.2 s.

A response that is 50 ms late now makes its node a *suspect*: its threshold is 1.5, and its requests are hedged as soon as a normal node would have answered,
unless the nodes' load is above 0.7. A lower delay for all nodes was not tried: on a busy worker it would duplicate many requests.

The same test bed, 30 s for each fault, both builds at the same time, one trial. p99 ms of random reads, before and after:

| The node's link | 4 MiB | Its slowest read | 64 KiB |
| --- | --- | --- | --- |
| Normal | 78, 75 | 91, 89 | 51, 51 |
| 100 Mbit/s | 199, 83 | 288, 204 | 44, 51 |
| 10 Mbit/s | 97, 97 | 336, 563 | 49, 50 |
| Round trip of 200 ms | 213, 103 | 239, 143 | 130, 62 |

With all links saturated (28 runs, 4 nodes of 100 Mbit/s), the load alone did not stop the early hedges, and the nodes sent 1,282 MB instead of 1,211.
They now also stop while the whole cluster is three times slower than nominal: 1,220 and 1,219 against 1,210.
With that rule, the table's p99 for 4 MiB was 79, 79, 82 and 68 ms.

Each run still pays for one slow read, so the p99 holds only from about 100 reads on.

## Naming the node

Workers' reports would need a trust model and an aggregation, and say nothing while the cluster is idle. Each replica instead times a read of 1 MiB from a node's disk
over its link, which costs it at most 2 MB/s. A link of 100 Mbit/s was named after 24 s (89 ms against 13), and cleared 31 s after its recovery. With 1,000 nodes, a round takes over 8 minutes (calculated).

## A lost node under 200 readers

200 of the product's fetchers in 4 processes, without agents, read 64 KiB or 1 MiB about three times a second from the 12 nodes. Each fault lasts 8 s. No read failed. Two trials on a busy machine, with no change for this case:

| p99 over the readers, ms | No fault | Paused | Cut off | Killed |
| --- | --- | --- | --- | --- |
| Slowest read | 225, 321 | 193, 247 | 221, 257 | 347, 363 |
| Sum of the reads above 0.1 s, less 50 ms each | 206, 444 | 222, 339 | 259, 305 | 355, 493 |

A silent node stays within its target of 0.5 s. A kill adds 0.04 to 0.15 s to the figures without a fault, but the machine's own noise is as large as the target of 0.25 s.

## Untried, in order

1. Tell new runs the named nodes at admission, which would save their first slow read.
2. Probe slow nodes first in a large cluster, from the runs' reports.

## A late node must be no worse than a dead one

**Invariant.** One node or machine that is late, unreachable from the publisher or in a crash loop delays a commit by a bounded time, and fails none.

| State | What a publisher does |
|---|---|
| It misses the probes' timeout, but answers | Its audit and its commit wait for that node while it is live and has answered within 20 s. The cluster's own audit does not, so the status stays quick |
| Only the publisher finds it slow or silent | It reports the node, and new chunks bypass it. The nodes of one partition count as one, for the publisher's comparison and for the replicas' limit |
| It is the only node that an operation awaits | It is reported after a quarter of `--timeout`, or after 2 s if a node of its partition has been avoided |
| It crashes repeatedly | It answers no probe until it has run for longer than before, so it is dead and is replaced |

| Option | Result |
|---|---|
| Declare a late node dead | A congested link would start the repair of terabytes over that link's neighbours, and an append would wait for it |
| The replicas count a node's restarts | One that has started since has no history, and would revive the node each second |
| Divide each duration by the bytes sent | Concurrent batches queue at a large disk's link, so equal requests take longer there. Its duration is instead compared by its share of the groups, or with another large disk's |
