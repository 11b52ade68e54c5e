# Earlier figures of many workers

All workers of a herd ran one command (`--commands identical`), before the cache tier.

`python -m benchmarks.scale.herd --help` has the commands, and `benchmarks.cluster.nodes` starts the cluster. Each worker is a
`pinch run` through the mount in a 256 MiB cgroup with a 128 MiB budget, and all start within 10 s. Each figure is one run. No
finished run had a wrong output, and no run in these tables failed.

The machines were virtual, 2 ms apart, on a network that is tunnelled through their cores at about 60 MB/s a core. Their CPUs
differ by up to a factor of 2, and the slowest storage machine delays every worker. **Ten workers shared each 2-core machine, and
ten storage nodes each 1-core machine,** so CPU limits the results, and a worker's source is often on its own machine.

## 1,500 workers and 1,000 storage nodes on 255 machines

The dataset has 20 GB, and each of the 3 metadata replicas has 2 cores. *Alone* is ten workers on one machine, started together,
without the herd, on commit 1dfe637. One storage machine was lost early in the second study, and later one worker machine, so the
last four rows have 990 nodes and 1,490 workers.

| Study | Commit | p50 s | p99 s | Sent by nodes | For comparison |
| --- | --- | --- | --- | --- | --- |
| 300 whole chunks (1.9 TB), no trace | 1dfe637 | 198 | 254 | **3.9%** in the first 230 s | Alone, on 3 machines: 35 to 56 s for 100 chunks, so 105 to 170 s |
| The same with a trace, `PINCH_SHARING=caches` | f8a57cb | 516 | over 612 | 112% | Stopped at 612 s with 95% delivered. The busiest node sent **3.7** times the mean |
| 300 headers, no trace | 0d4ee3e | 17.5 | 23.0 | 117% | |
| 300 headers, with a trace | 0d4ee3e | 15.1 | 22.2 | 120% | Alone, on 9 machines: median 8.7 s, at most 12.8. As the first herd after a restart (f8a57cb): 22.8 and 31.7 s |
| 30 headers, other ones in each run (`--distinct`) | 0d4ee3e | 11.7 | 29.0 | 107% | The median run stalled 1.7 s. 2 runs were stopped at 30 s |

- An unrelated run on its own machine (`--form compute --count 100`, no trace) took 23 to 39 s during the first study (6 runs), against
  13 to 16 s without it (3 runs). The median storage machine was 39% busy, and the busiest 90%.
- Admission of 1,500 synthetic runs in 10 s (`benchmarks.cluster.admission`, f8a57cb): median 0.47 s, p99 10.4 s, none failed. The
  replicas were short of CPU, with about 24 further requests from each run.
- After all 1,003 processes were killed and started together, the first run succeeded after 4 to 10 s, and the cluster was healthy
  after 15 to 25 s (5 restarts, 1dfe637 to 0d4ee3e).
- In the first study, workers peaked at 138 MB, and storage nodes ended at 63 to 171 MB.

[benchmarks.md](../docs/benchmarks.md) has the day's mix on real machines. [journal/control-plane.md](../journal/control-plane.md) has admission
bursts, map changes, live traces and long traces, measured on one machine. `docs/datasets.md` at 9fa215b has versions
of 5 million chunks.

## Figures of older commits

These are of commit 8280212 or earlier ones, and have not been measured since. Each of the 20 storage nodes had a 1-core machine, and
used up to 670 MB (1 GB with distribution off).

| Workers | Study | Nodes | p50 s | p99 s | Sent by nodes |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 300 whole chunks | 20 | 209 | 215 | 4.8% |
| 1,500 | The same with a trace, `PINCH_SHARING=off` | 20 | 8% delivered after 120 s | About 1,500 by extrapolation | 119% |
| 500 | 100 whole chunks | 20 | 42 | 53 | 5.3% |
| 500 | The busiest node is killed after 14 s | 20 | 40 | 50 | 5.9% |
| 500 | The etcd leader's replica is killed after 5 s | 20 | 42 | 52 | 3.4% |
| 500 | 300 headers | 20 | 3.0 | 6.1 | 74% |
| 500 | 30 whole chunks; 20 ms and 2 Gbit/s between the lab and the workers | 200 | 24 | 31 | 4.0% |
| 500 | The same with `PINCH_SHARING=caches` | 200 | The link needs 250 s | | |

Steady load is `--form zipf`: 25 s of whole chunks with Zipf popularity, from two threads in each worker, which saturates the
workers. The two smaller clusters held 2 GB, and the smallest had all 15 workers on one machine.

| Storage nodes | Their machines | Workers | GB/s | MB/s for each storage machine | Read p50, p99 s |
| --- | --- | --- | --- | --- | --- |
| 10 | 1 | 15 | 0.06 | 62 | 1.8, 7.8 |
| 100 | 10 | 150 | 0.87 | 87 | 0.7, 9.2 |
| 1,000 | 100 | 1,500 | 6.8 | 68 | 0.6, 14.5 (28 runs were stopped at 46 s) |

With one worker on each of 50 machines, an analysis that computes took 9.4 s with peers and 17.6 s without (medians). Its time
outside stalls was 3.5 s against 2.7 s: serving costs CPU, here mostly the tunnel's.

## Targets that are missed

| Target | Measured |
| --- | --- |
| Without peers, no node sends over 3 times the mean | 4 of 990 nodes did, up to 3.7 times |
| Header reads within 2 times a lone worker | The p99 is 2.6 times the median lone run, and 1.7 times the slowest |
| An unrelated run within 1.25 times its quiet time | 2.1 times (medians) |
| Admission of 1,500 runs in 10 s with a p99 of 1 s | 10.4 s with 2-core replicas |
| On 20 nodes, 10 times faster than with distribution off | About 7 times, by extrapolation (older commit). Workers' CPU limits the faster side |
| Serving does not noticeably slow the analysis | Its time outside stalls rose by 30% on 2-core machines (older commit) |
| A replica's loss pauses new runs for at most 3 s | p99 3.1 s at the peak of 1,500 admissions, on one machine (older commit) |

## The lab at peak, in full

These figures are of commit 58e1645, whose cache did not yet shrink under memory pressure, and whose prefetch did not bypass congested
cache nodes. The machines were virtual, with 2 cores that also tunnel their traffic, and their speed varies by up to a factor of 2. Most trials lost one worker.

56 workers, each on its own machine, start jobs for 35 s, 20 ms from 16 storage machines. The mean job takes 3.1 s on a local copy and
fetches 0.42 GB. Slowdowns are those of the runs that succeeded.

| | No cache nodes | 8 warm cache machines | Target |
| --- | --- | --- | --- |
| Runs | 289, 296, 298 | 137, 156, 190 | |
| Killed at the memory limit | 1, 3, 2 | 1, 0, 0 | 0 |
| Total slowdown | 2.28, 2.17, 2.14 | 4.7, 4.0, 3.5 | 1.5 |
| p99 of predictable runs | 5.2, 5.0, 5.2 | 17, 15, 12 | 3 |
| Unpredictable runs | 6.4, 6.4, 5.3 | 6.2, 7.6, 7.3 | 1.5 with cache nodes |
| Against the same jobs with only 7 workers | 1.14, 1.08, 1.09 | | 1.05 |
| GB/s fetched | 2.4, 2.5, 2.8 | 1.3, 1.4, 1.7 | |
| CPU s/GB of the storage nodes, or of the cache nodes | 2.2, 2.1, 1.9 | 2.6, 2.5, 2.2 | 1.6 |
| CPU s/GB of Pinch on the workers | 8.0, 7.8, 7.5 | 8.3, 8.7, 8.3 | 3.1 |

- Without cache nodes, the median worker was 75% busy, and the median storage machine 51%. With only 7 workers, the slowdown is still 1.86.
- Eight cache machines could not carry this load. They cut the traffic between the sites to 0.5 to 3.2% of the bytes fetched. Cold,
  they gave a slowdown of 6.0 (one trial).
- All killed runs were `ecog_band_power` with windows of 2 s or more, which needs over 120 MiB by itself.

No run failed in the two trials with faults. These are the predictable runs that overlapped the 5 s after each:

| Fault | Total slowdown | Worst |
| --- | --- | --- |
| A storage node is paused for 8 s | 2.5 | 6.9 |
| A storage node is killed | 2.1 | 5.1 |
| The leading replica is killed | 2.2 | 5.7 |
| One of 8 cache nodes is killed; then another is paused for 8 s | 6.8; 7.2 | 21 |

