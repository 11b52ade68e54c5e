# Thresholds of hot chunks, proxies, cache nodes and overload

[docs/scale.md](../docs/scale.md) has what an operator needs. These are the values behind it, at f36dc390.

## Hot chunks

When many runs read the same chunk at once, its replica redirects them. This needs no setting.

1. A chunk is hot once 24 runs have requested it with no pause of 5 s. For prefetch, 3 runs suffice if the node is already sending
   16 MB/s of such chunks. Requests of up to 128 KiB are never redirected.
2. The replica invites each of these workers to serve. Only then does a worker listen, on one TCP port, with up to 4 MiB of buffers.
3. The next reader is redirected to up to three workers that have requested the blocks, the nearest by address first.
4. A worker that cannot reach its peers is redirected to other storage nodes, which cache the chunk in memory.

Every block is verified against the manifest, whoever sent it. If a peer is dead, silent for 0.4 s, late or corrupt, the
worker tries the next one, and then the replicas. No run fails because of a peer, and cached copies never count as replicas.

Peers use TLS, with a certificate for each run. A peer never sees a token: it gets a ticket for one chunk, which lasts 10 s, so a worker
whose clock is further off serves no peer. Readers of the same chunk learn each other's addresses. A worker states its own address, so a
reader of a dataset can make other readers attempt a TLS handshake with an address of its choice.

| Variable | Default | |
| --- | --- | --- |
| `PINCH_SHARING` | `all` | `peers`, `caches` or `off`. With `caches` or `off`, the worker opens no port |
| `PINCH_PEER_PORTS` | `7500-7999` | Allow these between workers. Each run on a machine needs one |

A [shared agent](../docs/workers.md#the-shared-agent) reads both from its own environment. A run's JSON report has `bytes_from_peers` and
`bytes_from_caches`.

## The cache tier

A new connection takes about seven round trips to deliver a read, and among hundreds of nodes nearly every chunk would need one. A cluster
of over 32 nodes is therefore divided into 16 partitions. Up to 16 nodes of each are *proxies*, and stay connected to the rest of their
partition. All runs of a machine use the same proxy in each.

| Request | Goes to |
| --- | --- |
| Any, if the worker has a connection to a replica | That replica |
| Up to 128 KiB | A proxy, which keeps it in 64 MiB of memory. Concurrent requests share one fill |
| Larger, under 8 ms from the cluster | A replica. A run may open 8 connections, and one more for each 2 MiB that replicas deliver |
| Larger, from further away | A proxy, which forwards it. After its first 128 MiB, the run connects to those replicas in the background |

If two proxies fail, the worker asks the replicas. A run keeps 256 to 768 idle connections of 50 kB, depending on its memory.
`PINCH_PROXY_COUNT=0` turns proxies off, which suits nodes that are far from each other too. With another count than 16, proxies
connect on first use.

## Cache nodes

Cache nodes in the workers' site keep blocks on disk across runs. Start each with an administrator's `PINCH_CONFIG`:

    pinch cache serve /var/cache/pinch --host 10.1.0.7 --size 500GiB --site cloud

Workers with `PINCH_SITE=cloud` divide the chunks among that site's nodes by digest, and find a new node within 15 s.
`pinch cluster status` lists the nodes. Their state does not affect the cluster's health.

- The first start saves a certificate and a node token in the directory, so later starts need only `pinch cache serve DIRECTORY`.
  That token grants no chunk. The node sees the capabilities of the runs that use it, and keeps what they read.
- To install one as a service, run `pinch cache add CLUSTER_DIRECTORY NAME HOST:PORT --size SIZE --site NAME`, and then
  `pinch node join`.
- Only `pinch cache add` has the CA sign the certificate. Otherwise it is self-signed: workers check its fingerprint, and
  `pinch cluster monitoring` omits the node, which still serves `/metrics`.
- Every block is verified when it is stored and when it is served. Blocks that have had a hit can fill 80% of the size, and a scan does
  not evict them. Changing the size empties the cache.
- A node checks capabilities and revocations like a storage node. After a start, it serves nothing until it has the current revocations.
- A scan fills the cache. Prefetch that would delay a reader there goes to the storage nodes, and so does demand if the node is also busy.

## Overload

- A node serves demand reads before prefetch: on its CPU, at its disk, in its cache and within a connection. Prefetch keeps at least an
  eighth of the bytes.
- Users get equal shares of a busy node's CPU and disk, however many runs they have. Each response states the node's load.
- A run avoids a slow node, and tries it again after 10 to 60 s with an early hedge. The status [names it](../docs/monitoring.md#slow-nodes).
- A node refuses prefetch when 256 responses are waiting, and demand reads at 1,024. A refusal never means that a chunk is absent.
- A worker's retries and hedges are limited to 10% of what it fetches, plus 2 MB/s and a burst of 16 MiB.
- A metadata replica works on 128 admissions at a time. Others wait 0.4 s, and are then told when to retry. A worker waits up to
  120 s, and then exits with status 75. The load of storage nodes does not hold back admission.
- While no replica is available, a new run prints a notice and waits up to its `--stall-timeout`. `pinch.resolve` does not wait.
- A storage node that reaches no quorum waits about 5 ms for each node of the cluster before it retries.
- While more than 8 nodes are silent, the failure timeout is 6 times as long, so that load starts no repair storm.

Concurrent runs of one program share a live trace, which the run that is furthest ahead extends. The others get it every 0.5 s,
or every 5 s at 1,500 runs, so a study's first runs guide the rest. A run prefetches furthest where the traces of two other commands agree.
