# The worker's transport

**Problem.** On `wan`, a 4 MiB fetch takes 60 ms on a warm connection and 245 ms on a new one. A run lasts a few
seconds and talks to 16 nodes, so connection warm-up can cost as much as the analysis. The agent also has 50 MiB.

All figures are from one shared 32-vCPU machine whose speed varied by up to 2 times with other load, over loopback or
the emulated link. Only differences measured back to back are quoted.

## One pipelined connection to each node

pycurl and aiohttp's client do not pipeline, so 400 blocks in flight would need dozens of connections, each with its
own slow start. aiohttp also takes 294 ms and 39 MiB to import. A second connection for demand reads was rejected: it
would be the cold one. Demand reads instead take the replica with the shorter queue, and prefetch in flight is bounded.
The price is about 250 lines of client around httptools' parser.

| Reading the socket | Agent CPU, s/GB with TLS | Agent's anonymous memory |
| --- | --- | --- |
| uvloop's TLS transport, httptools for the body (the baseline) | 2.3 | 28 MiB |
| `recv_into` one 96 KiB buffer, httptools for the head only | 1.8 | 19 MiB |

Decryption was only 7% of the first profile; copies and `brk` were over 30%. What remains: 30% receiving and
decrypting, 15% hashing and copying, 35% the scheduler's Python work for each block. The roofline of the test machine is
about 1.6 GB/s for one core (AES-GCM 2.2 GB/s, BLAKE3 5.8 GB/s), and the agent reaches 0.55 to 0.6. Reaching 1 GB/s
needs either ranges instead of blocks in the scheduler or a second fetching process; neither was built, since `wan`
carries only 0.6 GB/s. Planning once for 16 completed blocks instead of after each socket event gained nothing measurable.

## Blocks in flight

A scan over `wan` with a fixed limit, three runs each, in MB/s:

| 256 blocks | 330 | 400 | 480 | 768 |
| --- | --- | --- | --- | --- |
| 428 to 445 | 409 to 462 | 439 to 472 | 409 to 484 | 330 to 432 |

Wrong guess: the scan was slow because too little was in flight, so the limit went to 768. That overflowed the link's
queue: about 1,000 to 2,400 retransmissions on each connection, and the window stalled behind stragglers. The limit is
3.5 round trips at the highest recent delivery rate, from 128 to 480 blocks.

## Padding

Scattered 462 KB reads that nothing predicts, mean stall for each of the first 100 misses:

| | ms |
| --- | --- |
| No warm-up | 41 |
| 2, 4 and 12 blocks of padding on every connection while the analysis starts | 28 |

Later misses still took 26 to 27 ms against a floor of 22.6. `ss` showed BBR pacing each connection at 55 MB/s, 2.9
times the largest burst that it had seen. One burst of 24 blocks after the 40th miss raised that to 160 MB/s, but gained
only about 1.3 ms: the rest was software. Timestamps showed 1.2 ms from the reader's miss to the request leaving, half
of it in the predictors. Sending the demand first and flushing at once took the stall of 420 misses from 10.9 to 10.3 s.

Padding costs at most 0.1% of the version at the start (19 MB here) and 25 MB for the burst. The burst was [later removed](bugs/bug-K19-study-start.md). Padding is counted in
`bytes_fetched`, marked as prefetch so that a busy node sheds it, and used only with at most 48 nodes and a round trip of
4 ms or more. Real chunks were rejected as padding because they cost the nodes disk reads. The first version skipped the
warm-up when an identical command had a trace; an unseeded random analysis then paid 41 ms again, so the fourth miss now
starts it too.

A rerun's connections were still idle while its manifest pages loaded, and it now gets the padding too, unless a shared agent may have its
blocks. Stall seconds of reruns through handles, medians of 2 or 3 alternating runs on a busy machine:

| Variant | `widefield_response`: `wan` | `narrow` | 80 ms | `cell_tuning`: `wan` | `narrow` | 80 ms |
| --- | --- | --- | --- | --- | --- | --- |
| No padding | 0.09 | 0.74, 0.50 | 1.13 | 0.05 | 0.16 | 0.67 |
| Only the first 2 blocks | | 0.81 | 0.84 | | 0.14 | 0.57 |
| All, and at first only 256 blocks in flight | 0.00 | 0.34 | | 0.01 | 0.13 | |

The lower initial limit was not kept: a first run of `cell_cutouts` stalled 0.70 instead of 0.39 s with it. The full padding was not timed
without it.

Nodes ask for BBR on workers' connections, because CUBIC restarts slowly after 0.2 s of idleness. That effect was
not measured: BBR is the test machine's default.

## A suspected regression of the loopback rate

`python -m benchmarks.data_path` gave 684 MB/s at 3cc2d61 and later 501. To compare them, three clusters of 16 nodes ran at
once, and that benchmark's fetch probe read 768 MiB from each in turn, 15 times. Three series, at load averages of 20 to 45,
as median MB/s (range) and the worker's median CPU seconds:

| Build | First series | CPU | Second series | CPU | Third series | CPU |
|---|---|---|---|---|---|---|
| 3cc2d61 | 379 (289 to 474) | 2.48 | 471 (394 to 707) | 2.46 | 511 (424 to 697) | 2.17 |
| f3c7045 | 374 (299 to 439) | 2.66 | 496 (401 to 641) | 2.40 | 501 (432 to 680) | 2.24 |
| d9d3f5b without `TCP_NOTSENT_LOWAT` | 368 (315 to 459) | 2.63 | 492 (322 to 639) | 2.41 | 513 (313 to 623) | 2.26 |

No build differs by more than the noise, and 3cc2d61 alone spans both figures. An idle machine was not compared.

## A second look at the agent's CPU

A loop that only receives TLS takes 0.8 to 1.15 s/GB here, through `SSLSocket`, its inner object or a memory BIO alike. A scan
costs the agent 2.1 s/GB: Python 0.8, the kernel 0.5, decryption 0.4, hashing and copying 0.3. The machine was busy, and the
variants ran alternately.

| Tried | Result | Kept |
| --- | --- | --- |
| Reading the sockets every 5 or 12 ms while no reader waits, in the belief that wake-ups with cold caches were the cost | CPU of a rerun 1.38 s before, 1.40 and 1.47 after; of another 1.90, 1.82 and 1.80 (medians of 5) | No |
| Decrypting in a forked process that inherits the TLS sessions (8f5485e) | `wan`: 495 to 535 and 466 to 495 MB/s. `lan`: 490 to 562. The agent saves only 0.4 s/GB, since it still copies from a socket, and the new process takes 1.2 | No |
| Two such processes | No faster | No |
| At least 40 ms of data in flight, instead of 128 blocks | A replayed scan on `lan`: 378 to 496 MB/s. Two chunks in flight had reached four nodes at most | Yes |
| 640 blocks in flight on `wan` | 466 to 420 MB/s | No |
| A node writes the first block of a demand before it reads the rest | About 0.13 ms of a 25 ms miss | No |
| A memory BIO fed 64 KiB at a time, in a loop that only receives | 1.06 to 0.92 s/GB (medians of 7), but each idle connection would keep that buffer | No |
| `pwrite` into the memory tier, to avoid its page faults | A slot's first block 66 to 37 µs, and each later one 4 to 18 | No |

The deeper queue took slots faster than the disk tier freed them, so a scan that fitted the budget lost blocks, and a test of the
bytes fetched failed. Prefetch beyond the former depth now waits for a free slot. Spilling further ahead during bursts helped less.

A miss of 462 kB on `wan`, from a packet capture, in ms: 0.9 until the request leaves, the round trip, 2.0 until the first packet
(an estimated 0.9 of it on the links), 1.7 for the transfer and 0.7 until the read returns. No step inside the agent takes more than 0.25.

In runs of the mix the agent takes 3 to 4 s/GB, half of it in the interpreter, and no Python function there has over 3%. With the whole
worker on one core, first runs therefore took 6.0 to 8.5 s through the mount, against 3.4 to 6.7 s on two.

64 threads that read 30 kB at random saturate the agent at about 1,200 misses a second, where the round trip allows 2,900. A third of that
CPU time is the predictors'. Not splitting demands of two blocks, and not scanning the access logs for a release, together gave 1,176 to
1,257 (medians of 5). Sampling the predictors under such load was not built.

## Two faults of the stall timeout, and one of the report

- After high latencies, the hedge delay could exceed `--stall-timeout`, and a run failed having asked one replica. At half of the
  timeout, every replica is now asked, whatever the retry budget.
- A job that was suspended for longer than the timeout failed when it resumed. That time no longer counts. The first fix missed a
  suspension that began during the check itself.
- A stall was counted from when the agent saw the request. For a scan that saturates the agent, that was half of the true stall.
  Earlier stall figures of fast readers, such as `motion_correction`, are therefore too low. Wall times were not affected.
