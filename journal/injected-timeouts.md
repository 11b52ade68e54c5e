# Timeouts that tests inject

**Problem.** Tests wait 120 s, but nodes give up on each other after 2 to 15 s. On a busy machine, a test without any fault can then see a
replica as unreachable, an admission without its traces, a failed disk, or a commit with an unknown outcome (F493). An unconfirmed revocation is now an error too.

| Option | Verdict |
|---|---|
| Patch constants, with `sitecustomize` for child processes | Each test must know which timeouts it races |
| A field of `Tuning` for each | It reaches neither the commands nor the store's own tests, and must be passed to a dozen classes |
| A virtual clock | etcd and the disks stay real |
| One factor in the environment, `$PINCH_TIMEOUT_FACTOR` | **Chosen.** Every child inherits it |

`tests/conftest.py` sets 5, and 1 for `tests/faults`, whose timing is therefore the product's. The factor is read at each use, since a pytest process runs both kinds.

It scales only timeouts whose expiry takes a slow node for a failed one: the store's operations, peer requests and directory lock, etcd's gateway, probes of replicas and
storage nodes, the status request, the push of a revocation, the trace search, live trace forwarding, the rollback check, a restore's checkpoints, the disk monitor,
the delay after which a publisher bypasses a node, and the threshold of a slow node. `tests/faults` has a shared cluster of its own, with the factor 1.

It does not scale leases, tickets and deadlines, on which guarantees depend; hedge delays, which change no result; or `failure_timeout_seconds`, which tests set themselves.
Nor does it scale etcd's election timeout, or the 5 s after which a cache node is not listed as live.

**A trap.** The test of F493 delays a read by 2.5 s, and would pass without its fix under a factor of 5. It sets the factor to 1.
