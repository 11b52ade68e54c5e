# Launch time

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
