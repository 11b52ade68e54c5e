# Review of the server packages

`metadata/`, `storage/`, `transport/`, `node/`, `datasets/`, `model/` and `system/` were read in full, and their assumptions
checked against etcd's source, Python's, and the packaged builds. Figures are from one busy 32-core machine.

## etcd: versions

The store had run only on 3.4.23. The store's contract, member and fault tests and the compatibility fixture now pass on each
build below. CI runs only Debian 12's.

| Build | Version | Result |
|---|---|---|
| conda-forge's latest | 3.4.16 | **Failed** at first: see the response limit below |
| Debian 12 | 3.4.23 | Passes |
| Debian 13 | 3.5.16 | Passes, and opens data that 3.4.23 wrote |
| Debian unstable | 3.5.30 | Passes likewise |

`find_etcd` refuses the rest, by name. 3.3 has no learners. etcd's `CHANGELOG/README.md` says that 3.5.0 to 3.5.2 lose
committed writes in a crash, and recommends 3.5.6 or later. 3.6 has no `--enable-v2`, and 3.7 also renames the flag that skips
the client's host check; they would have exited at every start. Neither was run.

The same file recommends 3.4.22 or later, which conda-forge's is not. Its relevant defect, fixed in 3.4.21, is that a lone voter
acknowledges before it syncs. A lone voter serves nothing here.

## etcd: assumptions

Paths are in v3.4.23 unless a version is given.

| Assumption | Source | Verdict |
|---|---|---|
| The gateway passes a response of any size | `embed/serve.go` raises the 4 MiB limit from 3.4.17 on | **False on 3.4.16.** A page of 8,192 records above 4 MiB failed as "no quorum", in a backup or in the verification of a join. Pages now halve until they fit |
| 1,024 keys and 1 MiB fit in a nested transaction | `v3rpc/key.go`: the limit applies to the longest list, less the enclosing one's length. `embed/config.go`: 1.5 MiB, of protobuf | Holds, and is tested at the limit. The placement has 261 kB for 1,000 nodes and 540 kB for 2,048, with 37-character addresses |
| The gateway omits zero values, and sends 64-bit integers as strings and bytes as base64 | `embed/serve.go` uses the default marshaler, in 3.5.16 too | Holds |
| Linearizable reads can be stale after a pause | The changelogs: fixed in 3.4.42 and 3.5.28 | True of all three stable builds, so the barrier stays |
| A deletion that matches nothing goes through the log | `v3_server.go`, `DeleteRange` | Holds, also under a NOSPACE alarm (`apply.go`) |
| A learner answers status requests and serializable ranges | `v3rpc/util.go` | Holds, and it answers nothing else |
| There is one learner at most | `membership/cluster.go` | Holds |
| Promotion does not prove that a learner has caught up | `server.go` requires 90% of the leader's log; before 3.4.24 it could promote one that never started | True. The supervisor promotes only after two barriers |
| The member list needs no quorum | v3.5.16 `v3rpc/member.go`: unless `linearizable` is set | Holds |
| A proposal to a dead leader times out after 6 s | `etcdserver/config.go`: 5 s and two election timeouts | Holds |
| `--force-new-cluster` drops entries after the stored commit index | `raft.go`, `restartAsStandaloneNode` | True. Sealing the log also avoids the defect that 3.5.22 fixes, where the database is ahead of that index |
| It removes all other members | `raft.go`, `getIDs`, omits a snapshot's learners (fixed in 3.5.25) | **False, but harmless** by argument: only voters are counted, and each member removes the ID at its own URL when it joins |
| The recovered database is not ahead of its log | The fix in 3.5.36: a member may apply an entry before it syncs it | Holds with one damaged disk, since an applied entry is committed and the newest log has it. Not guaranteed for `--bootstrap` from a single disk after a power loss; not tested |
| Compaction keeps the store under the 2 GiB quota | `v3compactor/revision.go`: every 5 minutes, to the last 1,000 revisions. `quota.go` | Holds by arithmetic: 1,000 placements of 2,048 nodes, and one more each second for 5 minutes, are 0.7 GB. For the alarm, see control-plane.md |
| A paged read at one revision survives compaction | The same | Only within 1,000 revisions. It then fails as unavailable, and the caller retries |
| The peer port serves the key-value API | `embed/etcd.go`, `servePeers` | True, so it needs client certificates even on loopback |
| Only metadata certificates are accepted there | `pkg/transport/listener.go`, `AllowedCN` | Holds, and is tested |
| The peer port uses TLS 1.3 | The same file: the minimum is 1.2, with no flag to raise it | **False:** it also accepts 1.2. The manual now says so |
| Versions can be mixed freely | `cluster_util.go`, `isCompatibleWithVers` | **False:** 3.4 cannot join once the cluster's version is 3.5. The runbook now says so; not run |
| Snapshot restore | | Not used: a backup is the records (backup-and-restore.md) |

## TLS

Sources: `ssl.py` of Python 3.11 and 3.13, CPython's `_ssl.c`, aiohttp 3.14 and uvloop 0.24.

| Assumption | Source | Verdict |
|---|---|---|
| `PROTOCOL_TLS_CLIENT` requires a certificate and checks the host, and trusts only what is loaded | A new context on 3.13; `_ssl_configure_hostname`, for names and IP addresses | Holds |
| Only the subject alternative name is matched | `hostname_checks_common_name` is true by default | **False.** A certificate for an IP address also matched a host named `pinch-storage` or `pinch-metadata`. Now off |
| TLS 1.2 is refused | `minimum_version`; `test_tls.py` | Holds |
| 3.13's strict verification accepts our certificates | `create_default_context` alone sets it, and is not used | Holds anyway; tested with the flag |
| `SSLKEYLOGFILE` has no effect | The same function alone reads it | Holds |
| Truncation is noticed | `SSLSocket` hides a missing close_notify (`suppress_ragged_eofs`); aiohttp raises `ContentLengthError` | Holds because every response has a Content-Length, not because of TLS |
| A write may be retried from a buffer that has moved | `_ssl.c` sets `SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER` | Holds |
| No session is resumed | Clients set no session, and servers issue no ticket | Holds |
| An idle handshake does not hold a descriptor for good | uvloop's `SSL_HANDSHAKE_TIMEOUT`, 60 s | Holds |
| Proxy variables do not redirect tokens | aiohttp's `trust_env` is false by default | Holds |
| Certificates from 1970 to 9999 are accepted | Run with OpenSSL, and with Go 1.13 to 1.26 in etcd | Holds |
| Both ends agree on what is loopback | `ipaddress`: `::ffff:127.0.0.1` is loopback on 3.13, and not on 3.11.7 | Not for that spelling. The connection then fails |

Running on 3.13 found something larger. conda-forge's Python, 3.11 too, lacks `memfd_create`, `pidfd_open`, the flags of
`preadv` and two constants, so `import pinch` failed. `system/linux.py` supplies them. A storage node on such a Python reads
every block in a thread; that cost was not measured.

## Defaults that lost or leaked data

- A node deleted the whole of `DATA_DIRECTORY/incoming` at each start, and of `traces` if its database was damaged. A lab's
  data disk may well have such directories. It now deletes only its own files.
- Outside systemd, chunks were readable by every local user if the operator had created the data directory.
- After a chunk directory was deleted from outside, every write to it failed until a restart.

## Caching nodes

They served a damaged copy for 30 s, and workers then went to the replica. Checking a small range is awkward, because the
chunk's digest covers its size, which the response does not give. The node assumes full blocks, and otherwise asks for the
last block. Checking only blocks against the table would have passed another chunk's file.

## A lost manifest page

Replicas answered 503 for a page that they lacked, since one replica cannot know that it is lost. But a worker gives up only
when every source says "absent", so a replica that has caught up now answers 404, and the run fails after 3 s.

## Admission bursts

`python -m benchmarks.cluster.admission --runs 6000 --run-seconds 2 --processes 6`, one run each:

| Cluster | Start seconds | Admitted | Status 69 | Status 75 |
|---|---|---|---|---|
| 3 cores, no TLS | 2 | 6,000 | 0 | 0 |
| 1 core, TLS | 4 | 2,815 | 3,185 | 0 |
| 1 core, TLS, silence is a refusal | 4 | 3,041 | 0 | 2,959 |

The first burst is about 8 times the rate that was admitted, and the others over 45 times. Their replicas were so far behind with
handshakes that they could not answer 429 in 20 s. A worker cannot tell that from a cut-off cluster, and in both cases nothing
has run, so the status is 75. Waiting 120 s instead would make a wrong address as slow to fail. Replicas that refuse
connections or report no quorum still give 69.

## One fetcher

`export`, `diff` and `verify` had their own failover loop and digest check. They now use the agent's fetcher. Export on
emulated `wan` from 16 nodes, alternately, in seconds:

| Variant | 1.5 GiB, old | New | MiB received, new | 10,000 files of 5 kB, old | New |
|---|---|---|---|---|---|
| Every chunk is awaited | 5.1, 4.9, 5.2 | 5.7, 5.0, 5.4 | 1,677 to 1,686 | 9.5, 5.7, 5.5 | 4.8, 4.7, 4.2 |
| **Awaited only between rounds, or when the link is idle** | 7.2, 7.5, 7.1 | 8.4, 7.6, 6.4 | 1,553 to 1,570 | 5.7, 5.9, 5.7 | 4.6, 5.0, 4.6 |

The old loop received 1,542 MiB. The first variant hedged requests that were only queued, and would have timed them out on a
slow link. One loss: a token that is revoked during an export now gives status 69, as in a run, instead of 77.

The fetcher prefers a warm connection, so in 11 of 20 exports of 30 small files one of two nodes was never asked, and a test
that expects its damage to be reported failed. A small cluster's connections are now opened first, as in a run: 0 of 40.
The table was measured before that change.

## Left as it is

- `wal.py` decodes protobuf by hand, in 40 lines. A library would need etcd's descriptors too.
- `gather_all` is not a `TaskGroup`, whose exception groups every caller would have to unwrap.
- A replica's restart logs no warning: four restarts of one replica and one of all three logged none.
