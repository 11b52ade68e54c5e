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

## Untried, in order

1. Report slow nodes with a run's last trace upload, so that the status names them and the admission tells new runs.
2. Probe a slow node with padding or a hedged request, instead of with a read.
3. A hedge delay from each node's own latency. The floor of 0.2 s is what the first slow read costs.
