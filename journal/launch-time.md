# Launch time, third round

## The problem

Launch and exit take about 0.3 s over the `wan` link, against a target of 0.16 s. For runs of 2.5 s, that is 0.12 of the slowdown.
[launch.md](launch.md) has the first two rounds. **This round missed the target.** It saved 5% of the CPU time and 1.5 MiB, and at most 3% of the wall time
where cores are free.

Figures are medians in ms, measured over the emulated `wan` link with 8 storage nodes, a 205 MiB dataset and a 128 MiB budget, without a cgroup. The analysis
was `sh` with `date`, or `true`, which leave no trace. The 32 vCPUs had a load of 24 to 92. The variants of one row ran alternately, and only they compare.
Rows marked * ran at nice -10, as did the cluster. CPU time is that of the launcher and the processes that it waits for.

## The account

Time stamps in the code before this round, 21 runs*. The parts of the imports are from one profile in a faster period.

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

## The floor

Calculated from parts measured in one period*: an empty interpreter takes 16, an admission on an open connection 34, and a deregistration 31.

| Design | Sum | Floor |
| --- | --- | --- |
| No imports at all | 16, TCP and TLS 40, admission 34, deregistration 31 | 121 |
| An agent on asyncio | The interpreter with msgspec, tomllib, ssl, asyncio, uvloop, blake3 and httptools 112, admission 34, deregistration 31 | 177 |
| This agent | The same with Pinch's modules 168, mount and forks 9, deregistration 31, exits 7 | 215 |

So on this machine, the libraries and the two commits alone exceed the target. The same period measured 251.

## Gains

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

## What failed

- **No pathlib before the fork:** 347 against 348 (31 runs). The agent imports it later anyway, on the other chain, and then no longer shares it.
- **The TLS context during the TCP handshake:** TLS took 29 instead of 34, but the totals were 284 against 281, and 283 against 283 (101 runs each*).
- **Wrong guess: sharing the messages saves memory.** It saved none, probably because each process dirties the shared pages.
- **Wrong guess: the trace and the deregistration are two round trips.** They are pipelined.

## What was not built

- **An exit that does not wait for the replica** would save 31, and up to 0.8 s in a study start. A paused or partitioned replica still acknowledges the TCP
  segment, so the request would not fail over, and the ended run would block `pinch delete` until its registration expires. An immediate delete or rerun would race the commit.
  It needs registrations that a deletion can prove to be dead.
- **Admission before the import of asyncio** needs an earlier TCP handshake too, and gains at most the few ms by which the reply follows the agent's imports.
- **Starting the analysis before the agent is ready** would then gain an estimated 30. The refusals for the budget, the scratch space and earlier runs would have to leave the agent.
- **Importing the predictors in stages** would save about 12, but only for an analysis that ends within 20 ms.

What stands in the way is Python's import time, 150 of the 215, which only a resident process avoids, and the commit at the exit.

## A bug on the way

`test_run_near_the_process_limit_of_a_user_is_refused_or_succeeds` failed once, with 69 at `ulimit -u 10`. The prediction process now starts at launch, and a slow
first connection gives the agent a second executor thread. Together they left the mount server no thread. With delays inserted at both places, 5 of 5 runs failed without this
round's changes, and none of 5 before the earlier start of prediction. A run now needs 10 free tasks instead of 8, and with the same delays all 25 runs at limits of 10 to 14 were refused or succeeded.
Not tested: with TLS, up to three handshake threads compete for the same tasks.
