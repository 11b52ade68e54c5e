# One cache tier

**Problem.** Relays started only for identical command lines, so a study with a `--shard` argument opened about 250 connections a run.
Proxies, relays and caching nodes were three mechanisms, and none kept blocks near the workers.

## Design

- One class, `RemoteCache`, runs on storage nodes (64 MiB of memory) and on cache nodes (a file). It coalesces fills by block.
- A worker of a cluster above 32 nodes always reads through 16 of them. Detecting a herd first would be too late, since the
  handshake precedes the first response.
- Large ranges are only forwarded by storage nodes, so that the replica still sees each reader and can redirect it to peers.
- The block file has no log and no fsync. Each slot has its chunk's block table, and each hit is verified, which costs one hash.
- The list of cache nodes is soft state on each replica. In the placement, every cache failure would be a new epoch for publishers.
- Replicas first had the CA's key, to issue a new cache node's certificate. That broke the rule that no node has it. The certificate
  is now self-signed, and the replicas pass on its fingerprint.
- Demand reads are redirected to peers from 24 runs on, not from 3 or 8: a redirect adds a round trip and a handshake to a stall.
  The gain of this change was not measured.

## The first version, on real 2-core machines, one trial each

| 1,500 workers with their own arguments | Median stall s | Storage connections a run |
| --- | --- | --- |
| 1,000 nodes on 50 machines, first start | 21 | 53 (275 without the tier) |
| The same again, with traces and a warm tier | 0.69 | 18 |
| 16 nodes, first start | 8.2 | |

- In the first start the storage machines were 90% busy. Each of 1,000 caches opens its own connections to the replicas, which the
  relays' tree had avoided. A worker also went to the replicas once both of a partition's caches were slow. It now stays with them
  unless it has credit for a connection. That was not measured on real machines.
- Wrong guess: a near cache is always the better source. With 99.8% of the bytes of 56 workers through 8 cache machines, runs took 6.0
  times the local time cold and 4.7 warm, against about 2 without. The caches delivered 1.3 GB/s of a demand of 2.5, while storage
  machines were 5% busy. Prefetch now bypasses a cache node that has a queue, or that answered slower than two round trips to the cluster.

## A scan warms the cache

**Problem.** Every cold fill takes over two round trips, so that rule sent a scan past the cache: it stored 1% of its blocks, run after run.

Only a response that a reader waited for now counts as slow, and only beyond 1.5 times the storage nodes' response time. It halves the run's queue limit at that
cache node, and timely responses raise the limit. If the node also reports a load of 0.7, all requests leave it for a while.

12 nodes at 20 ms over an emulated switch, and one cache node beside the worker. Busy machine; commas separate trials.

| | Before | After |
| --- | --- | --- |
| A scan of 700 MiB at 100 MB/s: share through the cache, cold; again | 1%; 2% | 73%; 98% |
| Its seconds: cold; again; without a cache | 6.9; 6.8; 7.0 | 7.6; 7.0; 7.0 |
| Three scans, with the cache limited to 0.2 cores: mean seconds | 6.8, 5.9 | 6.0, 6.4 |
| The same without a cache | 7.0, 6.4 | 7.3, 6.3 |
| 200 random reads meanwhile, seconds: with the cache; without | 8.6, 6.5; 9.5, 6.9 | 5.5, 7.8; 10.1, 7.0 |

- The first scan through a cache node that has just started took 9% longer. Its own connections are in slow start.
- Failed: bypassing after every slow, awaited response. Cold connections cause those, and only 14% and 41% went through the cache.
- The peak on real machines was not measured again. A cache node is one process of about 0.4 GB/s ([storage-cpu.md](storage-cpu.md)).

Untried, in order: open a cache node's connections to the storage nodes at its start; verify a slot once instead of on every hit.
