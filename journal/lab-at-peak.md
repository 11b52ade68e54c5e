# The lab at peak, and admission during a study start

**Problem.** The herd benchmark gave all workers one command line, and nothing measured many different analyses at once.
[docs/scale.md](../docs/scale.md) has the headline figures of the two benchmarks that replace it.

## Method

- Each worker measures its own local times and expected outputs, because machines differ in speed. Each machine generated the dataset, with
  `OPENBLAS_CORETYPE=Haswell` and NumPy's AVX-512 paths disabled, so that the copies are equal.
- All trials of the peak use seed 0. Before each, the replicas restart without traces, and the 32 recurring jobs run once.
- The replicas of both clusters shared three machines. The idle cluster of 1,000 nodes took about a tenth of their CPU.
- The first herd was started late on many machines, so it was no 10 s ramp. Only its 275 connections a run, before the cache tier, are usable.

## The peak (real machines)

| Build | Workers | Reruns, or all predictable runs | Mean stall s | Storage CPU s/GB | Workers' CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| 84c3f0a | 43 | 2.25 (reruns) | 2.8 | 2.78 | 8.3 |
| e37ded1 | 43 | 1.87 (reruns) | 1.6 | 2.25 | 7.6 |
| 84c3f0a | 56 | 2.13 (reruns) | 2.1 | 2.66 | 8.2 |
| 58e1645 and the draft of the cache tier | 55 or 56 | 2.10, 2.00, 2.01 | 1.7, 1.4, 1.4 | 2.23, 2.08, 1.94 | 8.0, 7.8, 7.5 |

The guess was that storage sets the slowdown. It adds only a tenth: 7 workers get 1.86. A job of 3.1 s takes 6.8 s: 0.17 for the launch, 1.4
of stalls, 3.6 of the analysis's CPU time, and the rest in the mount or waiting for a core. Pinch uses 3.4 CPU s beside it, on two cores. An
unpredictable run costs Pinch 12 CPU s, and a rerun of the same analysis about 2. That was not profiled.

The draft sent every byte through the site's cache nodes. Eight of them then replaced 16 storage machines that were 5% busy, and small
demand reads queued behind prefetch.

## The regression from 0.37 s

A p99 of 0.37 s was measured near 5194c44, and 10.4 s at f8a57cb, on different machines. Alternately on one machine, with 3 storage nodes:

| `benchmarks.cluster.admission` | p99 ms | Mean CPU s of a replica |
| --- | --- | --- |
| 5194c44 | 211, 110, 100 | 8.7, 7.8, 8.6 |
| f8a57cb | 151, 75, 56 | 8.4, 8.8, 9.1 |

So there is nothing to bisect. On real machines, one build gave 0.4 to 0.6 s in four trials and 15 s in three: admission has two stable states.
In one cluster's four herds, replicas admitted 7,576 requests for 6,373 runs, and refused 2,059. An admission took 1 s on average, a trace search
27 ms and a run's end 69 ms. The likely loop: after 0.75 s a worker hedges to a second replica. Its run is then registered twice, which fails the whole
batch. Bisection takes about 2 log2(n) transactions for each duplicate, so the next batch is later and has more duplicates.

| Change | Gain |
| --- | --- |
| Under sustained load, a batch every 0.1 s; 128 admissions in progress; traces written and copied in batches | With `--distinct-arguments`, 13.4 to 10.0 CPU s for a replica, and 7 to 3 s for its etcd. The median admission rose from 20 to 76 ms, and the p99 from 161 to 301 (one run each, one machine, not measured apart) |
| After a conflict, one range read removes all duplicates | A batch of 63 with 16 duplicates takes 2 transactions. With all replicas on one CPU and `--runs 600 --start-seconds 5 --run-seconds 2 --distinct-arguments`, the p99 went from 15.3, 14.2 and 1.8 s to 6.2, 1.5 and 0.7 s (six runs at once, each on its own CPU of a busy machine). Not measured on real machines |

The first change was in the build that collapsed, and its larger batches may have made bisection worse.

A run of a new study still makes about 23 requests: 13 live-trace exchanges, 4 map polls and 3 searches among them. Most of these follow from
its stalls.
