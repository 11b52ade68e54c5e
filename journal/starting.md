# Machines on which Pinch did not start

## etcd's client listener

**Problem.** etcd's JSON gateway dials its own gRPC server. For the listener `unix://client:0` it dials that URL, and gRPC's
resolver for Unix sockets rejects it: "invalid (non-empty) authority". etcd then exits. By the source of each tag, this affects
3.4.28 to 3.4.45 (gRPC 1.58 and later) and 3.5.6 to 3.5.9 (gRPC 1.41); 3.5.10 dials `unix:client:0`. Ubuntu 24.04 has 3.4.30.

| Option | Verdict |
|---|---|
| `unix:///path`, the obvious guess | 3.4 and 3.5.6 refuse any URL with a path (`pkg/types/urls.go`) |
| A Unix and a TCP listener | From 3.4.26 the gateway dials any one of its gRPC listeners |
| `--listen-client-http-urls` on the socket, gRPC on TCP | Only from 3.4.26, so CI would never run that path |
| Plain TCP on loopback | Every local user could write the records |
| TLS on loopback with the node's certificate | Storage nodes' certificates have the same CA |
| TLS on loopback with a CA that exists only in the supervisor's memory | Chosen, for all versions |

| Build | Store's contract, member and quota tests, and the compatibility fixture |
|---|---|
| 3.4.16 (conda-forge's latest), 3.4.23 (Debian 12), 3.5.16 (Debian 13) | Pass |
| 3.4.30, from its tag with Debian's gRPC 1.64 | Exits with the old listener. Passes with the new one, except the quota test: this build's mismatched gateway library drops the connection on every error response, over plain HTTP too |
| 3.4.45, built likewise | The contract and member tests pass; the others were not run |
| 3.5.6 to 3.5.9 | Source only |

TLS has a cost. On 3.4.23, in three alternating pairs on four cores of a busy machine, a small read took 1.4, 1.9 and 2.3 ms over
the socket, and 3.1, 2.4 and 3.3 ms over TLS. With 50 readers, 2,870, 2,380 and 2,143 reads a second became 906, 1,566 and 1,438.
Admissions share transactions, so a burst does not show it. For 1,500 runs in 5 s on loopback (`benchmarks.cluster.admission
--start-seconds 5 --run-seconds 1`), the 99th percentile was 327, 128 and 223 ms before, and 285, 124 and 137 ms after.

A supervisor retries forever, which is right for a node and hid the reason from `cluster up`. One exit of etcd proves nothing,
since the quarantine of a corrupt copy takes two. After six local failures the replica reports `is_failing`, and `up` ends.

## Names

- A name that resolves to loopback on its own machine, and needs TLS, is served on all interfaces. Doing so for every name, as
  for etcd's peer port, would expose nodes that were named by a private network on purpose.
- aiohttp races a name's addresses, and the agent tried them in turn with no timeout. So `doctor` passed and runs failed. Both of
  the agent's ways to connect, in a thread before asyncio is imported and on the loop, now drive one `ConnectionRace` through
  its epoll descriptor. A library would have served only the second.

## The mount

AppArmor's profile for fusermount3 allows few directories, and its early versions no `noatime`. That option had no effect
(overlay.md). The profile is not parsed: a failed mount moves to the next candidate, which also covers file systems that
fusermount3 refuses. This was tested with a wrapper that applies the profile's rules, not under AppArmor.

## Dependency versions

`scripts/test_environment lowest` derives its pins from `pyproject.toml`, so the two cannot differ. msgspec 0.19 failed every
publish, zarr 3 needs fsspec 2024.12 and numcodecs 0.14, and google-crc32c 1.5 falls back to pure Python with a warning in every
command. zarr is the user's own dependency, so the store supports 3.0.8 instead of asking for more. The newest Python is 3.14:
h5py has no wheels for 3.15.
