# Launch time, the first three rounds

[launch-time.md](launch-time.md) has the current design.

## First round

`pinch run -- true` took 0.30 to 0.41 s at a 20 ms round trip, against a target of 0.35 s. The runs of the mix last 2 to
4 s, so this was a tenth of the main job.

All figures are medians over the emulated `wan` link, on a 32-core machine with a load of 15 to 70. The variants of one
table ran alternately. The analysis was `date`, which splits each run into the time before and after it.

### Where the time went

Everything was serial: the interpreter and the launcher's imports (110 ms), the agent's imports (80 ms), three round trips of
TCP, TLS and admission (70 ms), then the end (47 ms: unmount 6, a round trip and an etcd write 29, process exits 12).

The floor is the agent's own imports, about 200 ms from `exec`, plus the end. Of those, asyncio, ssl and msgspec are 70 ms.

### Gains

Each of the last three rows takes one change out of the result. 30 runs each.

| Variant | Total, ms | CPU, ms |
| --- | --- | --- |
| Before | 367 | 318 |
| All changes | 288 | 355 |
| Without forking the agent before click is imported | 326 | 324 |
| Without sending the admission request before the agent's remaining imports | 313 | 339 |
| With the garbage collector on during imports | 302 | 371 |

The early fork imports msgspec and the messages twice, which costs 30 ms of CPU and 2 MiB. On one core it was slower than a
late fork (458 against 421 ms), so it needs two.

In a later comparison of 30 runs each, with other changes to the agent included, the total was 240 ms (212 to 303) against
276 (230 to 385).

### Overlapping imports with admission

25 runs each.

| How the rest of the agent is imported | Total, ms | CPU, ms |
| --- | --- | --- |
| Before the event loop first runs | 330 | 355 |
| In a thread | 296 | 366 |
| In a thread, with a switch interval of 0.1 ms | 301 | 374 |
| In ten stages, with the event loop running between them | 274 | 325 |

The thread was the first design. Its timeline showed the TLS handshake ending only when the imports did, so the loop seems
to have seldom got the interpreter lock. A shorter switch interval did not help.

### Not done

- **Not waiting for the end of the registration** would save about 35 ms. A container or a batch system kills what outlives
  the launcher, and after a long run the connection to the replica may be cold, so the last trace segment would be lost and the
  run would stay registered.
- **A TCP handshake started by the launcher**, which has the configuration 40 ms before the agent can connect, saved 7 ms
  of 270 in a prototype (17 ms before the analysis; 30 runs each). The socket has to pass through four layers for that.
- **A shared agent** has its imports done, but the launcher's imports and the round trips remain: 241 against 256 ms.
- Without bytecode, as in an editable install that cannot write it, every launch compiles its modules. `scripts/setup` now
  compiles them.

## Second round

Measured over the emulated `wan` link, with the day's dataset on 16 nodes and a 256 MiB cgroup. The cluster, the emulator and
the worker shared 4 cores of a busy machine, whose speed drifted by 30% within minutes. Variants ran alternately, from copies
of the package in `site-packages`. Figures are medians in ms, and only those of one row compare.

### The timeline

Time stamps in the code, through the mount, in a fast period. The start is from an empty analysis (13 runs), and the first
read and the end are from `motion_correction` (2 runs).

| From `exec` | Launcher | Agent | Agent's thread |
| --- | --- | --- | --- |
| 14 | The interpreter is up | | |
| 63 | Has imported typing, msgspec and tomllib; forks | | |
| 69 | | | Connects |
| 92 | Has imported click and parsed | | TCP is up |
| 101 | Has mounted | | |
| 124 | | Has imported ssl, asyncio and uvloop | |
| 127 | | Sends the admission request | TLS is up |
| 153 | | Has imported and built the cache | |
| 159 | Starts the analysis | Is admitted; connects to 16 nodes | |
| 177 | | Has imported the predictors | |
| 220 | | Has the first trace segment | |
| 270 to 335 | | Has the 13 manifest pages | |
| 360 | | Has the first block, which the analysis asked for at 320 | |

| From the analysis's exit | |
| --- | --- |
| 4 | The mount server has saved its output |
| 6 | The agent has built the report, and sends the trace and the deregistration |
| 13, 29 | The scratch file and the arena are freed |
| 38 | The replica has answered: a round trip and an etcd commit |
| 48, 54 | The agent has exited, and then the launcher |

The floor of the start is about 90: the interpreter, three round trips, and 18 of TLS and etcd. Two chains now end together
at 155: the agent's imports, and the imports before the request plus its round trip. On a slow host the first one decides.

### Gains

| Change | Figure | Without | With | Runs |
| --- | --- | --- | --- | --- |
| TCP and TLS in a thread, during the agent's imports | Start | 244 | 207 | 40 |
| The predictors are imported after the analysis starts | Start | 219 | 207 | 40 |
| Other TLS handshakes in three threads | Stall of the first read after `import numpy` | 66 | 43 | 25 |
| Both tiers are freed during the last round trip | End, after a scan of 200 MiB | 82 | 57 | 11 |
| The mount server exits during the last round trip | The same | 65 | 57 | 11 |
| So does the unmount, which frees mapped pages | End, after mapping 100 MiB | 80 | 61 | 6 |
| All, with other changes of that day | Start; end after the scan, mount | 212; 87 | 174; 52 | 15 |
| | The same, handles | 218; 73 | 170; 49 | 15 |
| | An empty analysis on two cores | 305 | 273 | 14 |
| | An empty analysis on one core | 342 | 362 | 14 |

- The agent is now forked after msgspec is imported, on any number of cores. The changes together saved 2 MiB.
- A client's TLS handshake takes 3 to 4 ms of CPU time with OpenSSL 3.0, so 16 nodes blocked the event loop for 60 ms.
- On one core the start fell from 277 to 264, but the empty analysis lost more at its end. The likely cause is that the
  storage handshakes now begin before it exits. The later import of the predictors also only moves its cost there.
- An analysis that imports only numpy reads before the manifest pages have arrived, so it loses a part of the gain as stall.
- A wheel install took 301 for an empty analysis, and an editable one 329, with overlapping ranges (15 runs).

### What failed, or was not built

- **The thread importing ssl itself**, with the default switch interval: its TLS handshake took 44 ms instead of 34.
- **Manifest pages from the admitting replica too**, whose connection is open two round trips earlier: the first read
  stalled 17 instead of 41 (21 runs), but the whole run did not gain (506 against 491). The 170 kB take four round trips of
  slow start, a short run's last requests queue behind them, and each run asks the replica 13 more times.
- **An admission request before asyncio is imported** would start the analysis at an estimated 120. It needs a second HTTP
  client, a second reader of the configuration, and the local refusals outside the agent, for about 1% of a run.
- **Leaving the last requests to the kernel** would gain an estimated 10, since freeing the cache takes most of the round trip.
  A failed deregistration would not be retried.
- **Leaving the agent behind** would gain about 45. The next run could be refused for scratch space that is not yet free.

## Third round

### The problem

Launch and exit take about 0.3 s over the `wan` link, against a target of 0.16 s. For runs of 2.5 s, that is 0.12 of the slowdown.
**These changes missed the target.** They saved 5% of the CPU time and 1.5 MiB, and at most 3% of the wall time
where cores are free.

Figures are medians in ms, measured over the emulated `wan` link with 8 storage nodes, a 205 MiB dataset and a 128 MiB budget, without a cgroup. The analysis
was `sh` with `date`, or `true`, which leave no trace. The 32 vCPUs had a load of 24 to 92. The variants of one row ran alternately, and only they compare.
Rows marked * ran at nice -10, as did the cluster. CPU time is that of the launcher and the processes that it waits for.

### The account

Time stamps in the code before these changes, 21 runs*. The parts of the imports are from one profile in a faster period.

| From `exec` | Event | What took the time |
| --- | --- | --- |
| 19 | The interpreter is up | |
| 92 | The launcher forks the agent | Imports: msgspec 22, `re` 7, typing 4, pathlib 4, socket 3, tomllib 3 |
| 117; 152 | TCP is up; TLS is up | In the agent's thread |
| 148; 171 | The launcher has parsed its arguments; it waits | click 14, its own modules 35. It is idle for the next 42 |
| 168 | The agent sends the request for admission | Imports: ssl 11, messages 18, asyncio 21, uvloop 4, the HTTP client 5 |
| 205 | The reply arrives | A round trip, and 14 to 17 in the replica and etcd |
| 212 | The agent is ready | Its other imports, during admission |
| 221 | The analysis starts | The mount 3, two forks 5 |
| 225 | It has ended | |
| 245 | The agent sends the deregistration | It was importing the predictors. After a longer analysis this step takes 7 to 11 |
| 282 | The reply arrives | A round trip and a commit. The trace follows on the same connection, and adds 0 to 5 |
| 286 | The agent has exited | The launcher's own exit takes 3 more |

Two chains end within 7 ms of each other: the agent's imports, and the configuration followed by three round trips. Shortening one gains almost nothing.

### The floor

Calculated from parts measured in one period*: an empty interpreter takes 16, an admission on an open connection 34, and a deregistration 31.

| Design | Sum | Floor |
| --- | --- | --- |
| No imports at all | 16, TCP and TLS 40, admission 34, deregistration 31 | 121 |
| An agent on asyncio | The interpreter with msgspec, tomllib, ssl, asyncio, uvloop, blake3 and httptools 112, admission 34, deregistration 31 | 177 |
| This agent | The same with Pinch's modules 168, mount and forks 9, deregistration 31, exits 7 | 215 |

So on this machine, the libraries and the two commits alone exceed the target. The same period measured 251.

### Gains

Each of the first three rows adds one change to the row before it.

| Change | Runs | Total | CPU | Anonymous PSS, MiB |
| --- | --- | --- | --- | --- |
| No `hmac`, `hashlib` or `http`: the server's side of a chunk request is its own module | 61* | 300 to 302 | 435 to 418 | 53.9 to 53.0 |
| The messages are imported before the fork, once | 61* | 302 to 307 | 418 to 415 | 53.0 to 53.0 |
| No `tempfile`, and so no `shutil`, `bz2` or `lzma` | 61* | 307 to 302 | 415 to 406 | 53.0 to 52.5 |
| All | 101* | 252 to 251 | 394 to 374 | 54.1 to 52.6 |
| All, twice more | 101* | 288 to 281; 291 to 283 | 428 to 402; 422 to 397 | |
| All, on one core | 41* | 411 to 375 | 412 to 370 | |

No single change's effect on the wall time exceeds the noise. At normal priority, the CPU time of the three steps was 494, 485, 472 and 467.
The agent imports 319 modules instead of 331 before it is ready, and the launcher 235 instead of 240.

The import before the fork is a trade-off. It delays the TLS handshake by about 8, which then often ends after the agent's import of asyncio.
Without it, and with the second item below, the total was 279 and 278 instead of 281 and 283, and the CPU time 415 and 401 instead of 402 and 397.
It stays, since workers share their cores with the analysis.

### What failed

- **No pathlib before the fork:** 347 against 348 (31 runs). The agent imports it later anyway, on the other chain, and then no longer shares it.
- **The TLS context during the TCP handshake:** TLS took 29 instead of 34, but the totals were 284 against 281, and 283 against 283 (101 runs each*).
- **Wrong guess: sharing the messages saves memory.** It saved none, probably because each process dirties the shared pages.
- **Wrong guess: the trace and the deregistration are two round trips.** They are pipelined.

### What was not built

- **An exit that does not wait for the replica** would save 31, and up to 0.8 s in a study start. A paused or partitioned replica still acknowledges the TCP
  segment, so the request would not fail over, and the ended run would block `pinch delete` until its registration expires. An immediate delete or rerun would race the commit.
  It needs registrations that a deletion can prove to be dead.
- **Admission before the import of asyncio** needs an earlier TCP handshake too, and gains at most the few ms by which the reply follows the agent's imports.
- **Starting the analysis before the agent is ready** would then gain an estimated 30. The refusals for the budget, the scratch space and earlier runs would have to leave the agent.
- **Importing the predictors in stages** would save about 12, but only for an analysis that ends within 20 ms.

What stands in the way is Python's import time, 150 of the 215, which only a resident process avoids, and the commit at the exit.

### A bug on the way

`test_run_near_the_process_limit_of_a_user_is_refused_or_succeeds` failed once, with 69 at `ulimit -u 10`. The prediction process now starts at launch, and a slow
first connection gives the agent a second executor thread. Together they left the mount server no thread. With delays inserted at both places, 5 of 5 runs failed without this
round's changes, and none of 5 before the earlier start of prediction. A run now needs 10 free tasks instead of 8, and with the same delays all 25 runs at limits of 10 to 14 were refused or succeeded.
Not tested: with TLS, up to three handshake threads compete for the same tasks.
