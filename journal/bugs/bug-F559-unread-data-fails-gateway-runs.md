# Data that no client had read failed runs (F559, F560, F561)

Found by a model tester, with smart_open and FFmpeg. Reading 1% reached `--max-fetch`, a seek after a complete read gave 69, and 384 open responses got the gateway killed in 256 MiB.

**Cause.** The gateway wrote pieces of 1 MiB until the socket's buffers were full, and took every FIN with an empty buffer for a timeout.

**Fix.**

- A response whose client may need only a prefix is paced. It starts with one block, and continues once `sock_diag` shows that the client has read three quarters of what was sent.
  While the client has unread data, the next piece is readahead, which cannot fail the run.
- Such a client has timed out only if it waited 0.4 s before its FIN, by the kernel's clock. Closed ranges and Zarr 2's chunks keep the strict rule.
- `TCP_NOTSENT_LOWAT` keeps the kernel from queueing more than a client's buffer takes, and pieces shrink to 32 KiB as those that wait approach 24 MiB.

Accepting every close of an open-ended range was rejected, since that hides real timeouts. No packet tells a client that has read exactly enough from one that waits, so a timeout under 0.4 s in such a body is not seen.

**Cost.** Medians of three on 4 cores, with the cluster on loopback:

| Warm cache | Before | After |
|---|---|---|
| curl, 400 MiB | 0.18 s | 0.28 s |
| 100 files of 1 MiB, on one connection | 0.25 s | 0.28 s |
| The same, each on a new connection | 0.26 s | 0.65 s |

A cold 400 MiB took 0.80 s before, and 0.87 s after. In the first bug's script, 160 reads of 16 KiB now count as 10 MiB.

**Tests.** In `tests/integration/test_gateway_runs.py`: `test_unread_data_does_not_count_as_read`, `test_client_may_leave_a_body_unless_it_has_waited` and `test_open_responses_hold_bounded_memory`.
