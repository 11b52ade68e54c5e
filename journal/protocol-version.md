# One protocol number

**Problem.** Nodes and clients inferred each other's release from a 404 or a missing field. Four such branches skipped a safety check: the hash of a
base version, a request's deadline, a peer's confirmation of a transaction, and the age of a ticket. Any other 404 or 400 did the same.

The hard direction is a new client and an old node. The old node knows no number, and must refuse before it executes anything.

| Option | An old node with a new request | Cost | Verdict |
|---|---|---|---|
| A header in requests and responses | Executes it, and the client learns afterwards. An unknown header also moves a chunk read off its fast path | A lookup for each request and response | Rejected: a deletion would run |
| The prefix `/v2/` | Answers 404, which means "chunk absent" or "no such dataset" | 154 occurrences of `/v1/` in the source | Rejected |
| A handshake for each connection | Refuses | A round trip before each first read, and state in both clients | Rejected |
| The scheme of the `Authorization` header: `Pinch-2 TOKEN` | Answers 401 "the request has no bearer token", on both paths and before routing | None for a valid token: verification is cached by the header's value | **Chosen** |

The first three were reasoned from the code, and not built.

**The status of the refusal** is read by old code, which cannot be changed.

| Status | 9fa215b's reaction |
|---|---|
| 400, 426 | A replica takes any `UsageError` of a peer for an earlier release, and acknowledges the transaction unconfirmed |
| 404 | A chunk is absent; a node counts as having hashed its files |
| 503, 505 | Retries until its timeout |
| 401 | Fails at once, and prints the message. **Chosen** |

In this release the error is a kind of `UnavailableError`, so that repair, audits and collection treat such a node as down without a branch of their own.
A client fails at once when a majority of the replicas refuse it, and otherwise uses the others. `/metrics` keeps `Bearer`, for Prometheus.

**Tried with 9fa215b**, on one machine with 3 replicas and 3 storage nodes:

| Case | Result |
|---|---|
| 8 commands and a handle, new against old | Each fails in 0.4 to 1.1 s, and names the nodes |
| The same, old against new | Each fails in 0.3 to 1.0 s, and names the client |
| An old job that outlasts the upgrade | Status 69 at its next fetch, with the chunk and the mismatch |
| One old storage node and one old replica in a new cluster | Export and publish work. The node is `dead`, its groups move, and its 7 files stay through a `gc` |
| `down` and `up` with the new release | 1.0 s and 4.5 s; `verify` passes |

**A wrong guess.** Treating the node as merely unavailable made `verify` retry it for over 60 s. It now stops at once, as for a refused connection.

**What is lost.** A rolling upgrade across a protocol change. The cluster is down for the restart, and running jobs fail.
