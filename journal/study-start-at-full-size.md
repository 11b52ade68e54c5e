# Where the time goes in a study start at full size

**Questions that one machine cannot answer.** With 1,500 real workers and 1,000 nodes, which phase holds the time, and are the machines
computing or waiting? How much of the earlier 10 to 21 s came from 2-core machines? Why are the last runs last?

## Method

Measured on real machines, at 9fa215b, with `benchmarks.scale.herd` and `benchmarks.scale.machines`; `benchmarks/scale/phases.py` prints the rows.
1,500 runs start at random times within 10 s, each through the mount in a 256 MiB cgroup with an empty 128 MiB cache. Each reads the same 300
headers of 4 KiB from a 20 GB dataset, and then its own 12 MiB shard. A *new* study has a new seed, so the cluster has no trace of it. A *repeated*
one follows the new study to its left.

There were 125 worker machines (12 runs each), 50 storage machines (20 nodes each) and 3 metadata machines, all virtual, with 4 cores that also
tunnel their traffic. Their speed varies by up to a factor of 2. Their OpenSSL policy prefers P-384; the negotiated group was not recorded.
The 2 ms are the network's own round trip, and the 20 ms are added between the two sites. Each column is one trial, in the order in which they ran.
**All 9,000 runs exited with 0 and printed the right digests.** The measurement took 132 core-hours.

## The table

Times count from the first run's start. Three values are the times at which 50%, 90% and all runs had finished the phase.

| | 2 ms, new | 2 ms, new | 2 ms, repeated | 20 ms, new | 20 ms, new | 20 ms, repeated |
| --- | --- | --- | --- | --- | --- | --- |
| **Last exit, s** | **23.4** | **16.2** | **14.5** | **20.7** | **21.5** | **17.3** |
| Its limit, s | 10.3 | 10.3 | 10.3 | 10.4 | 10.4 | 10.4 |
| **A run, s: median; p99** | **10.2; 16.7** | **4.5; 9.9** | **1.1; 4.0** | **10.7; 16.6** | **9.1; 15.5** | **2.6; 6.0** |
| Limit of the median, s | 0.3 | 0.3 | 0.3 | 1.4 | 1.4 | 0.4 |
| Stall, s: median; p99 | 8.0; 13.8 | 2.4; 7.1 | 0.4; 1.4 | 9.1; 14.6 | 7.6; 13.6 | 0.6; 1.7 |
| Started | 5.2, 9.1, 10.0 | 4.9, 9.1, 10.0 | 4.9, 9.1, 10.0 | 4.9, 8.9, 10.0 | 5.2, 9.1, 10.0 | 5.1, 9.1, 10.0 |
| Launch | 5.6, 9.8, 13.1 | 5.2, 10.0, 11.8 | 5.2, 9.4, 11.8 | 5.2, 9.4, 12.5 | 5.5, 9.6, 13.7 | 6.7, 9.9, 14.0 |
| The analysis's imports | 5.7, 10.0, 13.9 | 5.4, 10.1, 12.8 | 5.3, 9.5, 13.1 | 5.4, 9.7, 13.2 | 5.7, 9.8, 15.0 | 6.7, 10.1, 15.4 |
| Headers | 13.1, 14.6, 21.1 | 7.3, 11.1, 15.4 | 5.7, 9.8, 14.2 | 12.6, 14.0, 19.1 | 11.8, 14.7, 19.7 | 7.4, 11.0, 16.9 |
| Shard | 14.3, 15.8, 22.9 | 8.3, 11.5, 16.0 | 5.9, 10.0, 14.4 | 15.2, 16.7, 20.4 | 13.7, 15.7, 21.2 | 7.6, 11.2, 17.1 |
| Exit | 14.9, 16.2, 23.4 | 9.8, 11.8, 16.2 | 6.1, 10.2, 14.5 | 15.4, 16.9, 20.7 | 14.0, 15.9, 21.5 | 8.5, 11.4, 17.3 |
| Long tail, s | 7.3 | 4.3 | 4.3 | 3.7 | 5.5 | 6.0 |
| The first run to have all headers, s | 12.7 | 6.4 | 0.4 | 12.1 | 11.3 | 0.7 |
| A header read, ms: median; p99 | 7.7; 341 | 1.0; 126 | 0.13; 29 | 24; 171 | 12; 194 | 0.17; 50 |
| A 4 MiB read, ms: median; p99 | 328; 1,311 | 174; 821 | 9; 648 | 667; 2,318 | 408; 1,576 | 9; 570 |
| Mean s of a run: launch, headers, shard, exit | 0.5, 7.7, 1.2, 0.5 | 0.5, 2.8, 0.7, 0.8 | 0.3, 0.4, 0.2, 0.2 | 0.4, 7.5, 2.3, 0.2 | 0.4, 6.9, 1.5, 0.3 | 1.0, 0.7, 0.2, 0.7 |
| Workers' cores to the 90%, in %: user, kernel, stolen, idle | 26, 20, 6, 48 | 28, 19, 6, 48 | 19, 15, 6, 60 | 27, 18, 8, 48 | 26, 18, 8, 48 | 19, 16, 7, 58 |
| Storage's cores, likewise | 17, 20, 14, 49 | 19, 21, 10, 50 | 13, 18, 14, 56 | 17, 23, 14, 46 | 16, 23, 14, 47 | 15, 23, 13, 50 |
| Of storage's cores, in the nodes' own processes, % | 23 | 24 | 17 | 21 | 20 | 18 |
| Replicas' cores idle, % | 56 | 58 | 59 | 69 | 66 | 50 |
| MB/s of a storage machine: sent; disk | 94; 24 | 125; 11 | 117; 12 | 130; 19 | 133; 8 | 151; 6 |
| MB that a run fetched, median; it reads 13.8 | 44 | 44 | 36 | 51 | 53 | 44 |
| Storage CPU ms a run | 570 | 445 | 257 | 545 | 491 | 304 |
| Pinch's CPU s on the worker, median | 1.9 | 1.3 | 0.8 | 1.9 | 1.8 | 0.9 |
| Stolen time on the machines of all runs, the last 10%, the last 1%, in % | 6, 28, 48 | 5, 12, 36 | 6, 11, 41 | 8, 28, 47 | 8, 28, 49 | 7, 13, 39 |
| Slowest launch on another machine, s | 0.3 | 1.0 | 0.4 | 0.3 | 0.4 | 1.4 |

Cores waited for a disk for at most 0.5% of the time. Sending is the kernel's time and the part of user time that is outside the nodes: the tunnel.

**The limit** is calculated. The last run starts at 10.0 s. It needs 0.12 s to launch (the fastest launch here), 0.07 s for its imports, about three
round trips, and 13.8 MB at 1 Gbit/s, 0.11 s. The headers are a chain of 300 round trips for the first run only: 0.6 s at 2 ms and 6 s at 20 ms, which the
median run, started at 5 s, must await. The 20.7 GB that are read take the 50 machines under 3 s at the 150 MB/s that they reached, and fit into the ramp.

## What it shows

1. **The machines mostly wait, and they wait for one run.** Half of all cores are idle. In the three slow trials no run has its headers before 11 to 13 s, and half have
   them within 0.5 s more. The first run's chain takes 21 to 42 ms a read where the network needs 2 or 20. Coordination comes first, not CPU.
2. **That chain is slow without any herd.** One run alone on the idle, cold cluster took 9.0 s at 2 ms, mostly 20 to 35 ms a read, and its rerun 0.64 s. So the guess that
   the followers slow the first run down is at most half of it. The likely cause is that each read makes a proxy open a connection to a replica; that was not traced. The second trial, with warmer proxies, took half as long as the first.
3. **The convoy then requests all shards at once**, 19 GB in about 2 s. A 4 MiB read takes 170 to 670 ms, against 9 in a repeated study. At 20 ms, storage sends 1.3 to 1.45
   times what workers fetch, since proxies forward bulk reads.
4. **The last runs are last because their machines are slow.** The hosts of the last 1% withheld 36 to 49% of their cores' time, against 5 to 8% overall. Pinch cannot move a run,
   but it can give it less to do: its 0.8 to 1.9 CPU s are over ten times the analysis's, and 0.45 s of them are an empty run's.
5. **Launch and exit wait for the replicas under load.** Their means reach 1.0 and 0.8 s, with the replicas half idle. An exit should wait for nothing.
6. With 4 cores a machine and the later fixes, the median stall is 2 to 9 s instead of 10 to 21. This does not separate the two.

**A flaw of the benchmark.** Its header offsets are a list in the analysis's memory, so they are not really dependent. Lookahead does not start on a 256 MiB worker at
this commit. Once it does, this benchmark measures lookahead, and the chain needs a form that derives each offset from the previous header.

**Order of work.** Shorten the first run's chain (shared, warm proxies; demand before prefetch). Send bulk reads directly. Then the pack, and the CPU time of a launch.
