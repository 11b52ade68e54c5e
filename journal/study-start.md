# A study start without handshakes

**Problem.** On real machines, one run alone on a cold cluster of 1,000 nodes took 9 s for 300 dependent reads at 2 ms, and every other run of the study
waited for it ([study-start-at-full-size.md](study-start-at-full-size.md)).

**Roofline.** A bare TCP exchange of 67 kB over the emulated link takes 3.0 ms at a round trip of 2 ms. At 20 ms it takes 21 after padding, and 30 without,
because BBR paces it. The chain therefore needs 0.9 or 6.3 s. The median run starts at 5 s and then reads its shard, so **at 20 ms its floor is about 1.6 s**,
above the target of 1.5. Each further millisecond of a read adds 0.3 s.

All figures are from 320 node processes on one machine, over emulated links, with a load average of 40 to 130. Nodes have no delay between them. The dataset has
400 chunks. Admissions were patched to say that the cluster is busy, and for the herds at 20 ms, padding was patched to the amount of a 20 GB version. Each worker has its own host
name. The benchmark now derives each header's offset from the previous header (4906b09). Every output was right.

## The first run's chain

The guess was right. The cluster's TCP counters showed a new connection between nodes for two of every three reads. A machine had its own
16 proxies, so even a repeated study opened 187 from a new machine.

Now each partition has up to 16 proxies, which all machines share, and which stay connected to their partition (de506bb). That is 256 proxies and 16 idle
inbound connections for each node. Connecting at a proxy's first request would still delay the first run. With every node a proxy, each would have 62
connections in each direction and every fill would be repeated 62 times. Neither was built.

| One run, no prefetch, 2 ms | Connections opened | A read, ms: p10, p50, p90 | The chain, s |
| --- | --- | --- | --- |
| Before | 180 | 5.5, 14.7, 19.2 | 3.9 |
| Shared, connected proxies | 6 | 5.2, 6.5, 7.7 | 2.0 |
| 64 nodes, through proxies, two runs | 7, 8 | 4.6, 5.8, 8.0; 4.7, 5.8, 7.9 | 1.9, 1.9 |
| 64 nodes, connected to all, without proxies | 6, 7 | 5.0, 6.9, 14.2; 4.8, 5.8, 11.9 | 2.7, 2.3 |

A proxy now costs no more than a direct read. But a read still takes 3 to 4 ms more than the bare link on this machine. At 20 ms the analysis saw a median of
25.5 ms, of which 24.4 lay between the agent's request and its response. That remainder was not divided further.

## The window on another command's trace

That window is a twelfth of the blocks read so far, because the trace may continue with the other run's shard. A fixed 64 blocks fetched too much of those shards.
It now extends as far as a third command's trace has the same reads. For a live trace, followers report how far their own reads agree, and the replica passes that on.

| Runs that start after the first has ended, one trial | Misses | Stall, s |
| --- | --- | --- |
| 2 ms | 74 to 91, now 23 to 28 | 0.36 to 0.45, now 0.26 to 0.32 |
| 20 ms | 97 to 130, now 27 to 33 | 0.90 to 1.03, now 0.48 to 0.58 |

The bytes fetched did not change.

## 16 workers in 10 s

| | Before | With all changes |
| --- | --- | --- |
| 2 ms: median stall, s | 0.73, 1.41 | 0.31, 0.31 |
| 2 ms: worst stall, s | 3.6, 5.6 | 2.1, 2.1 |
| 20 ms: median stall, s | 6.9, 7.8, 8.3, 6.2 | 7.1, 8.1, 3.3, 4.5 |
| 20 ms: the first run's chain, s | 11.7, 11.1, 13.5, 10.8 | 11.5, 13.9, 7.5, 8.8 |
| Connections between nodes for each run | 123 to 139 | 1 to 3 |
| Storage CPU s for each run, less idle | 1.4 to 2.1 | 0.4 to 0.9 |

"With all changes" includes other work on the worker. With shared proxies alone, the median at 2 ms went from 0.88 and 0.51 s to 0.46 and 0.47.
**At 20 ms the target is missed.** The first two pairs show no gain. They ran beside another benchmark in the same scheduling group, and the first run's reads
varied from 24 to 80 ms before any other run had started. The last two pairs had their own group.

Four first runs of the short day's mix, on 8 nodes, took 1.80 times the local time before these changes and those to priority and routing, and 1.82 after
(4906b09 and fa9a7ee, one trial each).

## Questions that only real machines can answer

1. What does a read of the first run cost on idle cores, alone and under 1,500 followers? The report's line "the first run with all shared reads" has it.
   At 2 ms between all machines it needs two round trips, since the proxy is one away from the replica.
2. Does the median stall reach 0.5 s at 2 ms, and how close to 1.6 s does it get at 20?
3. Are 256 proxies hot spots, when up to 11 of them may share a machine? Try `PROXIES_PER_PARTITION` of 8 and 62.
4. Does slow start on a proxy's idle connection matter at an MTU of 1500? Padding it would take a few lines.
5. Is an eighth enough for prefetch when the convoy requests its shards, or do silent connections cause hedges?
6. Do followers learn the live trace's agreement in time, when each may ask only every few seconds?
7. Does a read of 20 ms on a healthy cloud or hard disk keep prefetch throttled at the lab's peak ([demand-priority.md](demand-priority.md))?
8. Do 16,000 handshakes after a restart of the cluster delay its recovery?
9. Which TLS group is negotiated, for each build?

## Untried, in order

1. Send only the 4 KiB that a header read needs. At 20 ms that saves pacing and transmission, about 1.5 ms a read, and it needs smaller units of verification.
2. One verified pack of a study's small reads. Storage CPU time is still far above 50 ms a run.
3. Push the live trace to followers. In the convoy, each makes the first run's reads again as misses.
