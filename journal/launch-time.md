# Launch time

## The problem

Launch and exit took 0.25 s over the `wan` link, against a target of 0.16 s. [launch.md](launch.md) has three earlier rounds; the last one removed imports and gained 3%.
These changes altered the order of the work. **It missed the target:** the launch is about 30 ms shorter, and the exit is unchanged.

Figures are medians in ms, measured over the emulated `wan` link with 8 storage nodes, a 128 MiB budget and an empty cache, as root and without a cgroup. The worker had 4 of 32 vCPUs,
which other processes used too; the load was 40 to 130. The variants of one table ran alternately, and only they compare. The analysis reads 4 KiB of one file, after `import numpy`
or at once, so the cluster held only traces of one block.

## The account

There are three chains, and an analysis waits for the first two. Time stamps in the code, from the script's first line, 15 runs each, in two periods of about equal speed:

| Event | With the first change below | With the first three |
| --- | --- | --- |
| The launcher forks the agent. msgspec and what it imports took half of that | 77 | 74 |
| TCP is up | 104 | 78 |
| TLS is up, and the request for admission is sent | 140 | 121 |
| The agent's event loop runs, and the budget and scratch space are checked | 150 | 141 |
| The reply is read: a round trip, and 14 in the replica | 175 | 154 |
| The analysis starts: the mount 4, two forks 5 | 184 | 164 |
| The read path is imported. Before these changes, the analysis started about 9 later | 185 | 178 |
| The predictors are imported | 206 | 201 |
| TLS to a storage node is up | 248 | 223 |

1. **The start** is the shared imports, TLS and the admission.
2. **The first read** is the sum of all of the agent's imports, and then 78 of slow start. Other cores cannot shorten it: each process must execute its own modules.
3. **The exit** takes 41: 2.5 until the last requests are sent, 32 for their round trip and commit, 4 for the agent's exit and 2 for the record.

No single import dominates. Of 154 ms of CPU time for the agent's 313 modules, reading and unmarshalling takes 37, loading extensions 21, finding files 17, and creating 21 dataclasses 17.

## The design

- `worker/run/spare_agent.py` reads the configuration with tomllib, and starts the TCP handshake before it imports msgspec. A host name is still resolved after the fork, since that may block.
- The agent's thread completes TLS and sends the request. The ordinary client then adopts the connection and awaits that response, so failover and errors have one implementation.
- The agent *announces* the version to the launcher once the reply and the local checks admit the run. It refuses nothing early: in any doubt the launcher asks with OpenVersion, as before.
- The mount server answers INIT and one stat of its root before it waits for the agent. Without root, the analysis starts only after that stat, so the gain would have been root's alone.
- The storage handshakes start with the admission, and the pages and the padding are requested before the predictors are imported.
- Ordinary command lines are parsed without click, from the table that defines click's options.

## Gains

Each row adds one change to the row above it. `import numpy` and one read, 31 runs each, at a load of 55:

| Change | Commit | Launch | Stall | Exit | Total | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Before | | 238 | 7 | 53 | 457 | 557 |
| The early request and the announcement | e7f2b37 | 234 | 14 | 55 | 481 | 565 |
| TCP before msgspec | 70bf77d | 217 | 22 | 56 | 474 | 570 |
| Storage handshakes at the admission | 863f731 | 215 | 32 | 56 | 457 | 568 |
| INIT and the stat, which root does not wait for | 0b2e485 | 203 | 27 | 55 | 458 | 563 |
| Unrelated commits | | 210 | 25 | 53 | 452 | 558 |
| No click | 7786951 | 206 | 27 | 51 | 451 | 546 |

The fifth row should equal the fourth, so the noise is about 12. **This analysis lost most of the earlier start as stall**, since the second chain had not moved.
That led to the last change. From `exec` to the end of an immediate read in a version of 3,330 files, 41 runs each, at a load of 117:

| Variant | Median | Lower quartile |
| --- | --- | --- |
| Before these changes | 560 | 493 |
| With the changes above | 567 | 456 |
| Pages and padding before the predictors' imports | 514 | 453 |

All changes together, against the same commit with them reverted. 21 runs each, at a load of 95, with another benchmark on the same vCPUs for a part of the time:

| Analysis | Launch | Stall | Exit | Total | CPU |
| --- | --- | --- | --- | --- | --- |
| Empty | 275 to 249 | | 107 to 101 | 383 to 366 | 423 to 399 |
| `import numpy` and one read | 244 to 218 | 42 to 24 | 56 to 60 | 504 to 480 | 577 to 556 |

At a load of 110, 15 runs each showed no gain in the launch: 329 to 324, and 292 to 303 with h5py.

**The main job shows no gain yet.** Six runs of the short day's mix (`motion_correction` and `cell_tuning`, seed 7, in the benchmark's cgroup), five alternating passes at a load of 90 to 130:

| | Launch, s | Slowdown |
| --- | --- | --- |
| Before | 2.1, 1.6, 1.2, 1.5, 1.7 | 1.71, 1.72, 1.61, 1.49, 1.52 |
| After | 1.5, 1.4, 1.5, 1.1, 1.1 | 1.85, 1.82, 1.69, 1.48, 1.76 |

The slowdown is worse in four passes, and the wall times are equal (medians of 15.3 and 15.5 s). The residual varied from 0.6 to 4.3 s, and the local time from 7.5 to 11.6 s, so this
cannot resolve the expected 0.2 s. Where no core is free, the agent's imports now compete with the analysis's. It needs a quiet machine.
Without click, the launcher, the agent, the mount server and the supervisor have 38.5 MiB of anonymous PSS instead of 39.3 (one run each). A prediction process adds 16.
So the memory is nearly unchanged. The agent has 19 of it, almost all private, although it is a fork.

## What failed

Two prototypes were measured and not committed.

- **ssl and the ClientHello before the fork:** launch 221 against 220 (41 runs). The agent's event loop is not ready earlier, so it cannot read the reply earlier.
- **Importing the bulk TLS client during the TCP handshakes:** the first read ended at 364 against 377, and at 518 against 514 after the last change (41 runs each).
- **Wrong guess: earlier storage handshakes alone shorten the first read.** They ended earlier, but no request was sent until the predictors were imported.

## What was not built

- **An exit that leaves the last requests to the agent** would save up to 36 of 41, and the waits of a study start. But a container or a batch system kills the agent at that moment,
  in every job. The trace and the deregistration are pipelined, and aiohttp drops a connection's queued requests when it closes. So an ordinary job would lose its trace,
  or block `pinch delete` until the registration expires. An orphaned agent would also stay a zombie under a process 1 that reaps nothing. This is reasoned, not measured.
- **A reply before the deregistration's commit** would save 12. A replica without a quorum would then accept the request, which today fails over.
- **One etcd round less in admission.** It is already one transaction while the dataset is unchanged. The rest is the confirmation on a second member, which protects against a damaged database.

## A later account

No change to the launch followed from it. Time stamps of a first run of the day's mix on `wan`, in ms from the harness's fork, at a load of 35. The stamps themselves add a few ms.

| 28 | 57 | 87 | 133 | 168 | 176 | 186 | 249 | 292 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The script starts | TCP starts | The agent is forked | The request is sent | The agent's loop runs | Announcement | `exec` | Nodes are connected, and the predictors imported | The manifest has arrived |

Imports take 125 ms of CPU time before the announcement: 29 before TCP, 41 for msgspec and the messages, 9 for ssl, 24 for asyncio and 22 for the rest. They, the handshakes and the
launcher's parsing end together, so idea 2 below would gain 17 to 30 ms (calculated), and an analysis that imports only numpy would lose a part of that as stall.

The exit takes 45 to 60: 40 for the last requests, 8 for the agent's exit. Freeing a full disk tier takes 27 to 60 at the same time, so idea 1 would gain at most 28, and often nothing.
It also needs a server that keeps a request after a disconnection, and a paused replica would leave the run registered. It was not built.

**Asynchronous disk I/O had added 80 to 95 ms to the exit** of every run that used it, because the kernel waits for RCU grace periods when it destroys a context. The contexts are now
destroyed during the last round trip (25edea7f): 0.13 to 0.17 s before, and 0.08 to 0.11 after, in four runs each.

In two runs of the mix, Pinch's processes had 57 and 62 MiB of anonymous PSS: the agent 20, the prediction process 18, the mount server 9 to 12, and the launcher and the supervisor 5 each.

## Untried ideas, in order

1. One request with the last trace segment and the deregistration, which a replica completes after a disconnection, and a deletion that waits briefly for ending runs. Then the exit need not wait.
2. A blocking reader of the first response, with the ClientHello before the fork: an estimated 25 at the start, for a second HTTP reader. Only analyses with long imports would gain.
3. `msgspec.Struct` instead of the dataclasses: up to 17 on the second chain. Setting a field takes 45 ns instead of 11, so it suits only those outside the read path.
4. The padding at the admission, before the read path is imported.
