# The study start, the peak and faults on real machines

Shared proxies, demand priority and direct bulk reads had been measured with 16 workers on one machine ([study-start.md](study-start.md)).
[docs/scale.md](../docs/scale.md) has the final figures. **The study start is five times better at 2 ms and a fifth better at 20 ms than at
9fa215b, and it misses every target. So does the peak.**

## Questions that one machine cannot answer

| Question | Answer |
| --- | --- |
| 1. What does a read of the first run cost? | 17 ms alone at 2 ms, where two bare exchanges take 8. About 33 ms in a herd at 20 ms |
| 2. Does the median stall reach 0.5 s at 2 ms, and its floor at 20? | No: 1.0 to 1.9 s, and 7.6 to 8.3 |
| 3. Do followers get the live trace in time? | Yes. Runs that started in different seconds have their headers at the same time |
| 4. What could a pack save of the storage CPU time? | With whole blocks, at most down to about 100 ms a run |
| 5. What do other runs suffer meanwhile? | Launches of up to 1.7 s. A run takes up to 1.45 times as long at 2 ms, and 2.3 times at 20 |
| 6. What is the slowdown at peak? | 2.1 |
| 7. What do 200 readers lose at a fault? | Their longest read stays near 0.25 s, and reaches 1 s about 10 s after a kill |
| 8. Which TLS group is negotiated? | P-384, by the machines' policy, for both builds. It was read from the ServerHello |
| 9. Do the replicas keep up with 150 runs a second? | Only after the changes below, and barely |

## Method

Figures are from real virtual machines unless they say "one machine". Their cores also tunnel their traffic, and in the study start their hosts withheld 7 to 20% of
the cores' time on average, and over half on some machines. The network's own round trip is called 2 ms; its median for a TCP handshake was 3.3 to 4.2.

| | Machines | Trials |
| --- | --- | --- |
| Study start | 3 metadata, 50 storage with 1,000 nodes of each build, 125 worker; 4 cores each. 2 clients | 3 pairs at 2 ms, then 2 pairs at 20 ms, each with a new seed |
| Peak | 3 metadata and 16 storage with 4 cores; 28 with 8 cores and 2 workers each | 2 pairs of 35 s. The replicas held the traces of three catalogs and of the earlier trial |
| Faults | The same machines: 6 nodes, and 200 readers of 256 KiB at random offsets, about 0.6 GB/s in all | This build, 9fa215b, this build |

- All 15,000 runs of the final study starts exited with 0 and printed the right digests, as did 6,000 earlier ones. At the peak, 892 of 893 runs
  printed the local copy's output; one of 9fa215b timed out after 120 s.
- **Workers were partly the limit** of the study start: 29 to 35% of their cores' time was idle, but only 5 to 7% on the busiest machine.
- The idle build's 1,000 nodes ran beside the measured one. Idle, 1,000 nodes take 3.9 cores, which is 47 ms of a run's storage CPU time at 2 ms, and 60 at 20.
- Fewer than three pairs were run where the table says so. The whole measurement took 384 core-hours.
- Two early trials are void: the start time had passed, so all 1,500 runs started within a second. None failed, and the last ended after 18 and 20 s.
  One small cluster measured nothing, because a script did not start its nodes.

## What the first measurement showed (e5e3390, 2 ms, one trial each)

| | New study | Repeated |
| --- | --- | --- |
| Stall, s: median; p99 | 1.3; 5.9 | 0.57; 1.6 |
| Launch, s: median; p99 | 0.8; 11.1 | 4.5; 17.2 |
| Exit, s: median | 1.5, its timeout | 1.4 |
| Last exit, s | 21.4 | 25.2 |
| Storage CPU ms a run | 418 | 251 |

The guess was that storage would be the limit. It was the metadata replicas: their event loops were saturated from the first second, at about 130 runs
a second. Late runs waited for admission instead of for data, which flatters that stall. The final build's stall is about the same, with its last exit at 15 s.

## The replicas

**Roofline.** A run needs one handshake, one admission, one upload and one end: about 7 CPU ms (estimated). It cost 27 ms on one machine at 70 runs a second, and
35 to 40 under overload. A late answer made the worker hedge after 0.5 or 0.75 s, and each hedge cost another replica a handshake and a duplicate. The overload therefore sustained itself.

`benchmarks.cluster.admission --distinct-arguments --run-seconds 3`, on one machine with a load average of 45, each replica and its etcd on one CPU. Each row adds to the one above.

| | p99 of admission, s | Mean CPU s of a replica |
| --- | --- | --- |
| Before | 25.5, 15.3 | 19.9, 16.5 |
| Fewer garbage collections (63465540) | 10.1, 14.6 | 14.1, 15.2 |
| No copying of traces in a burst | 0.9, 20.3 | 9.1, 19.8 |
| No searches by files in a burst, and 100 live exchanges a second instead of 250 (both 12181d4e) | 24.0, 21.7 | 18.0, 17.7 |
| A replica that has just answered is hedged 2 s later (78b36a23) | 1.2, 1.8 | 6.9, 6.7 |

Less work only moved the point of collapse, and the noise hides its gain. The hedge removed the feedback. Its cost is that a replica that answers
but has no quorum delays a launch by 2 s more. At 375 runs a second, the p99 was still 15 to 16 s.

On real machines, that benchmark's p99 was 1.7 and 1.8 s, against 8.7 at 9fa215b. In the study start, the p99 launch went from 11 s to 2.0 to 2.9, and the median exit from 1.5 s to 0.3 to 0.7.

## The first run's chain

| One 64 KiB read on the idle cluster, median | ms |
| --- | --- |
| A bare request to a node on the same machine | 1.2 |
| To another machine: the first on its connection; later ones | 6.7; 3.7 |
| Through the mount, from a proxy that has the block | 9.2 |
| Through the mount, with a fill | 17.2 |

The response exceeds a new connection's receive window of 59 kB, so proxies now request one block of padding from each node (64314531).
**That showed no gain:** a lone run took 17.2 ms a read again, on another cluster. In the herd, the first run had its headers after 5.2, 3.9 and 4.4 s, against 5.7, with the other changes.

At e5e3390, the worker spent 3 CPU ms a miss in the agent, 2 in the mount and 10 in prediction, which finds nothing in this analysis. A run of the convoy therefore costs 3 to 4 CPU s, and a late run 1.5.
At 20 ms nearly every run is in the convoy, and Pinch's median CPU time is 3.0 to 3.2 s, against 2.3 at 9fa215b. The convoy then requests all shards at once, which takes it 2.4 s, against 1.8.

| Median stall by the second in which a run started, s | 0 | 2 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- |
| 2 ms, second trial | 3.4 | 1.5 | 0.75 | 0.85 | 0.81 |
| 20 ms, second trial | 11.2 | 10.0 | 8.2 | 4.9 | 3.9 |

At 2 ms, even late runs miss the target: their stall is their 16 handshakes, 32 MB through a busy machine, and three dependent 4 MiB reads.

## The pack

| Design | Verdict |
| --- | --- |
| 4 KiB pieces under a digest that a node or the first run states | Rejected. The bytes would not be verified against the manifest |
| 4 KiB pieces, each with a proof from BLAKE3's tree | Not built. The `blake3` package exposes no chaining values, so Pinch would need its own compression function. The cache and the traces would need units below a block too. Calculated: 14 MB, 45 ms and the handshakes |
| Whole blocks as one object | Not built. At the 3.2 CPU s/GB of these machines, 32 MB cost 100 ms, twice the target. It saves the requests, and not the bytes |
| **The same blocks, requested in one batch** (0ca543f4) | Built, with no new format |
| Pushing the live trace | Not built. Followers already reach the first run, and then wait for reads that nobody has made |

In a burst of admissions, a run takes the small reads with which the other commands of its program have all started, and follows them as a trace of their own, with
a full window. It also requests no padding. The condition keeps a run with other inputs from wasting up to 512 reads on a quiet cluster.

| One machine, emulated 20 ms, 16 runs, a burst forced, one trial | Without | With |
| --- | --- | --- |
| The last runs' headers, s | 0.39 | 0.23 |
| Median stall, s | 0.57 | 0.47 |
| MB fetched, median | 48.6 | 35.1 |
| A read of the first run, ms | 24.9 | 31.7 |

The two parts were not measured apart. The last row is the lack of padding; outside this trial, a study's first runs precede the burst and get it.
On loopback the batch gained nothing, since the agent's CPU is the limit. On real machines, the median run went from 41 MB and 59 misses to 36 MB and 29 to 34.

## The peak

| | 6e669204 | 9fa215b |
| --- | --- | --- |
| Reruns | 1.90, 1.84 | 1.93, 1.66 |
| New and predictable | 2.30, 2.12 | 4.88, 4.47 |
| Unpredictable | 5.9, 6.0 | 6.8, 7.0 |
| Pinch on the workers, CPU s/GB | 11.5, 12.1 | 16.0, 17.7 |
| Storage CPU s/GB | 3.2, 3.9 | 3.1, 3.3 |

All of the gain is in first runs. Reruns stall 1.6 s on average, against 1.4 and 1.0, and why was not found. Both sides' cores were about 60% idle.
Some slowdowns are below 1, so the local times are noisy: without the two slowest machines, the first trial's total is 2.23 instead of 2.11.
Cache nodes were not measured again. At 58e1645, eight with 2 cores made the peak slower ([lab-at-peak.md](lab-at-peak.md)).

## Faults

The silent node is a paused process, whose kernel still acknowledges. The *added stall* is a reader's total over 10 s, less its rate in the 10 s before.

| p99 of the added stall, s | 6e669204 | 9fa215b |
| --- | --- | --- |
| No fault | 0.69, 0.42 | 1.93 |
| A node is paused | 1.04, 1.76 | 2.26 |
| A node is killed | 1.92, 0.53 | 1.67 |
| From 13 s later | 1.60, 2.26 | 4.31 |

By this measure the targets of 0.25 and 0.5 s are missed, but so is the first without any fault, and five nodes also serve more slowly than six.
The longest read isolates the failover: its p99 rose by 0.01 to 0.06 s at a kill, and by 0.09 to 0.12 s at a pause.

Reads slow from 10 to 23 s after the kill, probably by repair. The leading replica was killed in that time: 22 s after the node in the first trial and 14 s in the others.
The first trial's slowest read came before it. The two causes were not separated. New runs took at most 2.8 s then.

## Untried, in order

1. Stop prediction's work after fruitless attempts. It is over half of the convoy's CPU time.
2. Trace a fill. It adds 8 ms, of which the network explains 4.
3. At 20 ms, find why the convoy's shards take 2.4 s. The proxies forward them, and the busiest sends 5 to 6 times the mean.
4. Make repair yield to reads on the network and the CPU.
5. Send the first trace segments with the admission, and move traces out of the replica's process.
6. Proofs for 4 KiB pieces, if the BLAKE3 binding exposes chaining values.
