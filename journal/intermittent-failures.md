# Intermittent failures

One of 1,048 tests failed once in CI: an export printed "Task was destroyed but it is pending" after SIGTERM. This entry is the
search for other failures of that kind. All counts are from one busy machine, while other changes were landing.

## Methods

| Method | Runs | What it found |
|---|---|---|
| Whole suite, 12 to 28 xdist workers on 7 to 9 shared CPUs | 10 | 4 causes |
| Whole suite on 2 CPUs (20 and 23 min, with other load on them) | 2 | The export's failure, and 2 causes in the mount |
| Whole suite while a tracer stops random threads for 5 ms to 2.5 s, 0.5 to 1 times a second in each process | 5 | The omitted bytes of `pinch cat`, and the lost timeout |
| New tests, and those of signals and shutdown, 10 to 70 times each | | 3 causes in new code of the mount. The cheapest method by far |
| SIGINT or SIGTERM at a random time of `publish`, `verify`, `export` and `diff` | 309 | 2 kinds of tracebacks |
| SIGTERM to a random node under reads, publishes and repair | 204 | 1 traceback |
| A hook in every process for asyncio's errors and unraisable exceptions | Most suite runs | An `AttributeError` in `Channel.__del__` |

## Defects of the product

| Symptom | Before | Cause and fix | After |
|---|---|---|---|
| `pinch cat` omits up to 4 MiB and exits with 0 | 2 tests in 1 of 2 traced runs; always after SIGSTOP in a write | With `PYTHONUNBUFFERED`, standard output is a raw file, and nothing completed a partial write. `main` buffers it | 0 of 3 traced runs |
| A replica without a quorum never answers a request | 5 of 24 traced repeats of `test_isolated_leader_stops_answering` | After a pause, aiohttp's timeout and the operation's expired together, and aiohttp swallowed the cancellation. The gateway uses `asyncio.timeout` | 0 of 16 |
| `test_prefill.py` counts too few blocks | 14 of 30 | The page table was scanned from the oldest window while the reader advanced, so read windows looked skipped. It is scanned from the newest | 0 of 196 |
| `test_prefill.py` waits forever | 3 of 42, 4 of 28 | The agent shifted the predicted reads during an iteration. The reader takes a copy and verifies its CRC | 0 of 196 |
| A buffered file keeps 3 times its limit in the page cache | 7 of 25 | A drop that another thread had prevented passed for a mapped file. It was retried; buffered files have since been removed | 0 of 48 |
| A run that takes over an idle mount's path exits with 75 | 1 of 10 repeats, 1 of 2 runs on 2 CPUs | The previous server removed the directory after its creation. The mount is tried again | 0 of 4 |
| A new storage node logs "coroutine was never awaited" | 1 of 6 runs | A placement cancelled a repair pass before its requests' first step. `capture_error` closes its coroutine | 0 of 4 |
| A stopping node logs a traceback | 1 of 108 stops | A connection that had sent no request outlived the HTTP server. `Listener.close` aborts it | 0 of 96 |
| Ctrl-C prints tracebacks of transfer processes | 5 of 12 | They ignored SIGINT only after their imports. They now start with it blocked | |
| A slow reader of a damaged chunk file quarantines its intact replacement | Found by reading; always in its new test | The file was quarantined by path. Its inode is now compared, under a lock that writes share | The test passes |
| The export's "Task was destroyed" | 1 of 1 run on 2 CPUs | A cancelled fetch kept its transfer, which started a task during shutdown | 0 of 120 on 2 CPUs |

The fixes of `pinch cat`, the gateway, the mount point, `capture_error`, the listener and the transfer processes each have a
deterministic test that fails without the fix.

## Defects of the tests

| Test | Count | Cause and fix |
|---|---|---|
| `test_isolated_leader_stops_answering` | 1 of 5 runs | Its proxy parsed `/proc/net/tcp` (60 ms for 9,500 lines) for each connection, to learn who had dialled. The backlog starved the proxy, which cut off the majority too. It now terminates TLS and reads the certificate: 0 of 20 |
| `test_concurrent_reads_see_their_own_writes[etcd]` | 1 of 3 runs | It takes under 1 s, but once exceeded the store's 5 s timeout, probably behind another process's `syncfs`. The contract's tests inject no fault, so their timeout is 120 s |
| `test_stop_waits_for_readers[2-1]` | Every run under `nohup` | Children inherited an ignored SIGHUP. A session fixture gives them the default actions |
| `test_cache_refuses_damaged_copies_and_reports_them` | 8 of 368 | It restored the only copy with a plain write, and the repair quarantined the partly written file. It now renames: 0 of 375 |
| Property-based tests | 0 | Four were unseeded, and six had Hypothesis's 200 ms deadline. All use its `ci` profile. With 1,500 random examples each, eight passed and the scheduler's reached the 300 s timeout |

The first TLS proxy hung in 2 of 12 teardowns: asyncio references a task only weakly, and collected some before their cleanup.

## Effects of the tracer

These failed only under the tracer, and are no defects of Pinch. A stop of a thread that waits for FUSE marks it as signalled, so the
kernel neither picks it for SIGINT nor turns SIGTERM into SIGKILL (2 tests; they passed once the tracer left such threads alone).
A traced process cannot be reaped at once, which the benchmark harness takes for a timeout. An analysis's own `print` loses a
partial write under `PYTHONUNBUFFERED`.

## Not fixed

A signal in the moment when a command closes its event loop prints a traceback after the command's result (1 of 309 signals).

## A fixed epoch on the shared cluster

`test_another_node_caches_a_hot_chunk_for_authorized_readers` timed out once while it waited for each replica's 404. Its request stated epoch 1, and a replica answers
a stale epoch with another status. A publish after a `gc` advances the epoch, so the outcome depended on which tests the same pytest worker had run. With the epoch advanced on purpose
it failed at the same line. The requests of the cache tests now state the run's epoch.

## The checker's seeded test

`test_promises_hold_under_seeded_faults` took 129 s of its 300 s at a load average of about 25. Its history shows serial restarts and the
product's own timers, and no wait that could go without changing its workload, so it is unchanged.
