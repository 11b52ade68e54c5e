# The control plane at size

## Problem

Three Python replicas must admit 1,500 runs in 10 s, serve their traces, watch 1,000 storage nodes, and recover from a
burst beyond their capacity.

All figures are measured on one 32-core machine, with 1,000 real storage processes, 3 etcd replicas and TLS over the
loopback device. Other work kept the load average between 20 and 100, and that moves latencies more than most changes
below do. The replicas and the load generator ran at nice -10 in the later runs. Changes that were made together are
listed together.

```sh
python -m benchmarks.cluster.nodes --help     # provision, start and register the cluster
python -m benchmarks.cluster.membership CLUSTER LOGS
python -m benchmarks.cluster.admission --log-directory LOGS [--distinct-arguments] [--kill-leader]
python -m benchmarks.cluster.admission --log-directory LOGS --runs 7500 --run-seconds 5 --processes 8
python -m benchmarks.cluster.staggered DIRECTORY
python -m benchmarks.cluster.long_trace DIRECTORY --reads 5100000
```

## Probes and map changes

With aiohttp, a probe that timed out closed its connection. Once a replica was slow, each round then cost 1,000 TLS
handshakes, which kept it slow: handshakes were 55% of its profile, and it stayed at 100% CPU after the cluster was healthy.

| | aiohttp, all probes at once | Persistent connections, a window of 32 |
|---|---|---|
| From registering 1,000 nodes until healthy | 58 s | 12 to 50 s in 11 starts, median 30 |
| An idle replica's CPU | 13%, or 100% in the collapse | 4 to 7% |

Registering is one map change, and takes 0.3 to 1.3 s once the replicas serve. The rest was not profiled; in it, each node
opens connections to about 16 partners, here all on the same cores.

A node asks for the placement with the digest of the one that it has, and gets the changed members and groups. An epoch
number would not identify the base after a restore. Workers send their epoch, and get one byte if it is current.

| In 30 s (one run) | Map changes | CPU of a replica | CPU of a node |
|---|---|---|---|
| Idle | 0 | 1.8 s | 34 ms |
| 200 nodes paused for 25 s | 0 | 3.0 s | 24 ms |
| One node killed | 2 | 3.7 s | 48 ms |
| One node added | 3 | 4.7 s | 57 ms |

A late answer counts as life, and while more than 8 nodes are silent the timeout is 6 times as long. The cost is that
the loss of a rack is repaired after 60 s instead of 10. No load test declared a live node dead.

## A restart of every node

The replicas needed 35 to 80 s to form a quorum again. Each storage node asked all three for the placement and the revocations at
least twice a second, so 1,000 nodes offered over 12,000 requests a second, and recovery takes dozens of round trips between replicas
through the same event loops. That cause is by arithmetic, and was not profiled.

A node now waits 2.5 to 7.5 ms for each node in its saved placement, before its first request and between rounds. Small clusters
behave as before. A single round without retries was rejected, because it would change every cluster's behaviour in an election.

| Real machines, seconds from the start | First run succeeds | Healthy |
| --- | --- | --- |
| 300 nodes, before; after | 9.1; 6.1 | 18; 16 |
| 1,000 nodes, before (one restart) | 29 | 35 |
| 1,000 nodes, after | 3.8, 6.1, 7.7, 9.1, 10.4 | 15, 16, 19, 19, 25 |

A node that has never been registered does not know the size. When 1,000 of those started with the replicas, these served after about 26 s.

## etcd's quota

In etcd's source (`v3rpc/quota.go`, `apply.go`), a write that would pass the quota raises an alarm under the member's ID, and only a
`DEACTIVATE` request ends it. The quota counts the file, which compaction does not shrink. Nothing in Pinch sent either request, so the
alarm would have stopped all publishes and admissions for good. `tests/unit/test_store_quota.py` raises it with a quota of 8 MB.

Each member now checks its own size every second. Above 90% it compacts to the current revision and defragments. Any member with
room clears all alarms, since the one that raised an alarm may have been replaced. A member that is still full raises its own again.
If the current records alone exceed the quota, deletions fail too, because each writes a receipt. That case is only logged, from 90% on.

## Admission

A synthetic run makes about 25 requests on its own connection, with the agent's client. It polls the map all the time
and always searches three times, which real runs do not. The p99 of admission, for 1,500 runs in 10 s:

| Step | Identical runs | Distinct arguments | CPU of a replica, identical |
|---|---|---|---|
| Group commit, a queue of 64 | 436 ms | 685 ms | 14 s |
| Batched accepts, cached searches, one trace for identical runs | 58 ms | 634 ms | 7 s |
| A search in one SQLite row, segments cached across writes | 64, 558, 883, 1,059, 5,040, 8,053 ms | 79, 545, 1,020, 1,042, 48,226 ms | 8 to 14 s |

The last row has every run since that step. The 64 and the 79 ms ended at a load average of 32 and 25, and all the others
between 44 and 97. The target of 1 s is met when a replica gets a core, and not otherwise. The profile is now flat: handshakes 8%, SQLite
19% with distinct arguments. Encoding the 61 kB map is under 2%, so it is not cached.

On real 2-core machines, whose network is tunnelled through those cores, the p99 was 12.8 and 10.4 s (32d99bb, f8a57cb), where an
older commit had 0.37 s on other machines. No bisection was made. The profile was flat again. Of 36,000 requests, 18,000 were live-trace
exchanges and 8,400 map polls.

On one machine with 3 storage nodes, the same code has a p99 of 46 ms with all replicas on 3 CPUs, 0.29 s on 2, and 18 to 29 s on 1. Spacing the
exchanges in proportion to the admissions in progress halved their number on that one CPU, but gave 5, 18 and 47 s, and was not kept.

## Overload

The first queue never refused anything. Of 6,000 runs in 4 s, 4,122 timed out, and admissions took 18 s even afterwards.
The real queue was the kernel's: uvloop accepts one connection for each iteration of its loop, so a busy replica accepted
slowly, and then completed handshakes for clients that had left. With 16 accepts an iteration, and closed connections
skipped, 466 timed out and recovery was immediate. That burst is 5 to 10 times the capacity, and was not run again
until [release-review.md](release-review.md).

- A refused worker stays on its connection and hedges later, because a handshake costs more than a refusal.
- Retry-After spaces retries at 200 a second. Its first cap, 30 s, left replicas idle; it is 10 s.
- New runs overtook refused ones, which slept. With the leader killed at the peak, p99 was 6.0 to 9.2 s in six runs, and 28 s
  at a load average of 75. Letting a retry wait 2.5 s in the queue, and a new run 0.4 s, gave 3.1 s (one run).

| 7,500 runs in 10 s | Admitted a second | Failed | Slowest admission | Admitted runs' requests, p99 | Admission afterwards, p99 |
|---|---|---|---|---|---|
| Load average 18 | 350 | 0 | 21 s | 0.2 to 1.0 s | 79 ms |
| Load average 46 | 205 | 0 | 36 s | 0.4 to 2.1 s | 82 ms |
| Load average 38, earlier build | 140 | 0 | 53 s | 0.7 to 2.4 s | 188 ms |

Admission follows only the replicas' load. It does not hold back runs when the storage nodes are the bottleneck.

## Live traces

| Option | Result |
|---|---|
| Close a segment every second | Not built. Alignment and transfer look at one segment, and would lose their context. |
| Each run replaces its open segment in SQLite | Not built. 1,500 runs would write to three stores twice a second, and followers would have to change traces whenever the lead changes. |
| **One trace in memory for each command and each program; the longest segment wins** | Chosen. Its size does not depend on the number of runs, and retention never sees it. |

A run uploads only while no other run's trace explains its reads and it is ahead. A replica spaces the requests at 300 a
second, so the interval is 0.5 s up to about 375 runs and 2 s at 1,500. Stored traces of identical runs are limited to 8 a minute.

Five runs start 2 s apart over the emulated `wan` link, each with 400 random reads. Seconds, in three alternating passes:

| Start | 0 s | 2 s | 4 s | 6 s | 8 s |
|---|---|---|---|---|---|
| Without | 12.4 to 13.0 | 12.3 to 12.9 | 12.3 to 13.0 | 12.4 to 12.7 | 12.3 to 12.8 |
| With | 12.5 to 13.1 | 10.9 to 11.5 | 8.8 to 9.4 | 6.7 to 7.3 | 4.6 to 5.3 |

A follower catches up with the leader and then stalls as it does, so it gains what it started late. Runs that start
together gain nothing.

## A trace of 5.1 million accesses

Recorded by a real run in a 256 MiB cgroup: 1,245 segments, 11 MB on each replica, found by an admission in 16 ms. The
cgroup's unreclaimable memory was 98 MiB in the first tenth of the run and 99 MiB at most.

**Replay lost this trace partway.** With 200,000 reads the rerun had 0 misses against 2,017. With 5.1 million it had 28,032
against 50,322, in 96 MiB. The first guess was that replay cannot realign because the segment is not loaded. Loading the four
segments around the expected position helped in the simulator, but the real rerun still had 42,182 misses against 50,333. The
second guess, a wrong expected position, was wrong too: in a logged rerun that missed most new blocks, it was right.

The cause was that an agent that is behind omits hits, in different stretches in each run, and a plan took hits as evidence
of the reader's position:

- Where the trace lacks hits, the run's hot reads match later entries. The plan runs ahead of the reader for good, and
  expires each uncached entry before it is read. Now a hit matches only an entry before the next uncached one.
- Where the run lacks hits, their entries expire and use up the plan's credit. Now a correctly predicted uncached read
  retires the cached entries behind it at no cost.

The two changes were not measured apart, but the first and second rows isolate their cases. Simulated misses of a rerun
with 300,000 reads, of which 3,080 miss without a trace and 85 with an identical one:

| Hits omitted from | Before | After |
|---|---|---|
| The trace, 100 to 600 at a time, 10% in all | 1,364 | 85 |
| The rerun, 5,000 to 30,000 at a time, with their compute time | 819 | 234 |
| Both, 100 to 600 at a time | 1,269 | 85 |
| Both, as logged in two real runs (200,000 reads) | 831 | 85 |

The total stall of `python -m benchmarks.simulate` went from 70.22 to 70.27 s. Real reruns of
`python -m benchmarks.cluster.long_trace`, on a busy machine:

| | Reads | Misses of the first run | Misses of the rerun |
|---|---|---|---|
| Before, with logging | 1,200,000 | 11,870 | 10,425 |
| After | 600,000 | 5,933 | 0 |
| After | 5,000,000 | 49,305 | 0 |

Nothing searches the whole trace, so a run that really diverges by more than about two segments does not find it again.
