# Hot chunks

**Problem.** 1,500 workers read the same 300 chunks. With distribution off, 20 one-core nodes ran at 99% CPU and delivered 8% of
the 1.9 TB in 120 s; the median worker had 63 MB. No run failed, so the meltdown is a crawl: about 25 minutes by extrapolation.

All figures are single runs on real machines unless marked. [docs/scale.md](../docs/scale.md) describes the machines. The first
full-size runs used commit 5194c44; those with relays, the steady load below 1,000 nodes and the caches run used 8280212.

## Peers

The replica is the tracker. Options considered on paper and rejected:

- **Sticking to the last good peer** without asking a replica. It saves redirects, but hides holders from the tracker, can form
  cycles, and needs a ticket for the whole dataset. Choosing the nearest holder by address gives the same stable sources with
  none of that.
- **Announcing completed blocks.** It doubles the tracker's messages. A worker instead states how long it expects to hold what it
  requests: half the time that its fetches take to replace its memory tier. At most 3% of redirects ended in "evicted".
- **Fan-out of 1.** It balances uploads, but a burst becomes a few chains that are hundreds of workers long.
- **Pinning blocks for peers.** A slow peer would then take a worker's own window. The server copies and rehashes a slot instead,
  so a recycled slot can never leak another dataset's bytes.
- **Shuffling the fetch order inside the window.** Not built: the egress target was met without it.

| 500 workers, 100 chunks, 20 nodes | p50, p99 s | "Too early" answers for each transfer |
| --- | --- | --- |
| A peer answers at once, and the reader polls | 45, 61 | 2 to 8 |
| A peer waits up to 0.2 s, and corks its writes | 41, about 50 | 0.6 to 1.3 |

Polling was chosen first because a wait blocks the pipelined responses behind it and can deadlock. It cost two wake-ups for each
poll on machines that had no CPU to spare. The bounded wait has neither problem. The two changes were not measured apart.

With only the nearest holders as candidates, workers that start in address order, as a batch system starts them, form a chain
whose depth grows with their number. The oldest holders are candidates too, and a unit test bounds the depth at 30 for 1,500.

## Caching nodes

| 200 nodes on 20 machines | Workers, chunks | Busiest over mean | Median s | Largest node |
| --- | --- | --- | --- | --- |
| Off | 500, 30 | 8.3 | 60 | 201 MB |
| √N caches, chosen by a hash of the reader | 500, 30 | 5.5 | 48 | 341 MB |
| Off | 250, 60 | 7.3 | 38 | 72 MB |
| A new cache after every 16 copies | 250, 60 | 3.9 | 54 | 68 MB |

- With √N caches the first one sends twice √N copies and the last almost none. Equal turns balance better, but in the second pair
  they were **slower than no distribution**: ten nodes shared each machine, so the machines were already evenly loaded, and caches
  only added a hop through full queues. They can gain only where many nodes have idle links of their own, which was not measured.
- Filling through the repair endpoint sent 4 MiB bodies whole, and a replica reached 833 MB. Fills now stream through the read path.
- At full size the busiest node still sent 4.8 times the mean. The likely cause, not confirmed, is that readers of a late cache
  fall back to the replica.
- Behind a capped link caches gain nothing: after 40 s the median worker had 18 of 126 MB, where with peers all finished in 33 s.

Peers are the default, and caches the fallback. With a firewall between all worker machines, one worker on each took a median of
20 s against 17.6 s with distribution off: finding out that peers are unreachable, and the hop, cost about 2 s.

## Hedging under overload

Saturated nodes sent 115% of what workers kept, and 165% behind the capped link. The latency estimate ignored hedged transfers, so it
stayed low exactly when everything was late. It now counts them, each late hedge raises it by a quarter, and the retry budget refills
at 2 MB/s instead of 8, with half the burst. The next runs on 200 nodes sent 108%; on 20 nodes with 1,500 workers, still 119%.

## Headers on 1,000 nodes

Wrong guess: small reads need no distribution, since a block costs less to send than a redirect. That held on 20 nodes (p99 6.1 s with
peers, 5.8 s without, 500 workers). On 1,000 nodes **every one of 1,500 runs was still going after 44 s**, and 856 after 59 s in a
second try. Each worker opened a connection for each chunk, and a node's profile was 55% TLS handshakes, about 4 ms each there. A
redirect cannot help, because the handshake comes first.

The admission reply now says that a dataset is crowded, and such runs use one group of 16 nodes as caches for small ranges: about
43,000 handshakes instead of 450,000. All runs finished, p99 42 s. With a trace, the median is still 28 s against about 10 alone;
the storage machines were 48% busy at the median and 82% at most. Peers for these reads would need a ticket for more than one chunk.

## Unexplained

- In the first minute after the publish, a lone run took 13.6 and 14.0 s. The same run took 4.0 s later.
- After all 1,003 processes were restarted at once, the replicas took 35 to 80 s to serve (the start was not timed). A herd that began
  in that time exited with status 69 after 20 s.

## The worker's receive loop

On a busy machine, `recv_into`, `SSLSocket.read` and a memory BIO with 64 or 256 KiB reads all cost 1.0 to 1.3 CPU s/GB, within the
noise of each other. The kernel has no TLS offload. Nothing was changed.
