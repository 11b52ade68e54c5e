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
- At full size the busiest node still sent 4.8 times the mean. Readers of a late cache fell back to the replica: see
  [the second pass](#the-second-pass).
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

## The second pass

A cluster of 3/10 the size (300 nodes on 30 machines, 450 workers on 45) has the same load on each machine, and reproduced both
misses. Workers logged every attempt, in a copy of the code; counts below are from one machine's ten workers.

### Caches

| 90 whole chunks, `PINCH_SHARING=caches` | Busiest over mean | "Too early" answers for each worker | Fallbacks to a replica, MB |
| --- | --- | --- | --- |
| Before (e625c7a), stopped at 100 s | 5.0 | 1,245 | 22 |
| a7d80fd, stopped at 90 s | 2.9 | 244 | under 4 |

a7d80fd has four changes, which were not measured apart: a redirect names three caches; the last of them is tried even if it was
slow; a cache waits 0.25 s for its fill, and starts the fills of the requests behind it; a hedge that needs a new connection costs
32 more blocks of the retry budget. Throughput did not change, because the slowest storage machine was 97% busy or more in both.

At full size the ratio fell from 4.8 to 3.7, and 4 of 990 nodes stayed above 3. A replica sends the first copies of a chunk and
every fill, and a few nodes hold several hot chunks by chance. Filling each cache from the previous one would remove the fills
from the replicas, and was not built.

### Whole chunks with peers

The median run took 198 s and the p99 254 s, where an older commit had 155 and 188 on other machines. The cause was not sought. An
unrelated run took twice its quiet time. Storage machines used 28 to 207 CPU s to send 0.7 GB each, probably on the handshake that
each worker makes with each chunk's replica. Asking the replicas through proxies would save those, and was not measured.

### Headers

The guess that the workers' CPU was the limit was wrong: their machines were 44% busy, and the storage machines 95%. A worker got
460 "too early" answers for 300 blocks, and gave up on its relays for 60, each of which cost a handshake. Once that was fixed,
handshakes were 45% of a node's profile, and 40% of its machine's CPU was spent outside the nodes.

| 300 headers with a trace | Workers | p50, p99 s | CPU s of the median storage machine |
| --- | --- | --- | --- |
| Before | 450 | 27, over 30 (106 stopped) | 28 |
| a7d80fd | 450 | 17.8, 23.0 | 22 |
| And a cached response's head in one write with its data: dropped | 450 | 18.3, 25.0 | 22 |
| a7d80fd (as 1dfe637) | 1,500 | 29.7, 38.7 | 24 |
| Groups of 8 that fill from a tree (32d99bb) | 1,500 | 24.6, 31.2 | 20 |
| And the waits of pipelined requests overlap: dropped | 1,500 | 1,421 stopped at 45 s | saturated |
| 32d99bb with the limit on children's misses (f8a57cb) | 1,500 | 22.8, 31.7 | 18 |
| The same relays (0d4ee3e), not the first herd after a restart | 1,490 | 15.1, 22.2 | 18 |

- **The gain at 450 workers did not carry over to 1,500,** where an older commit had a median of 28 s on other machines.
- **The tree** replaces 18,600 handshakes for fills by about 1,300, which lets groups be half as large, and so halves the workers'
  24,000. Without a trace, it gave 13.7 and 19.2 s, and 17.5 and 23.0 after a restart, against 33 and 42 on that older commit.
- **Overlapping waits** was meant to stop one slow fill from delaying the responses behind it. But the serial waits are what limits a
  connection to four polls a second. Without that limit, the nodes collapsed.
- **A restart confounds the table.** Its first, fourth and last rows followed another herd, and the others were the first herd after a
  restart of the nodes. The tree's own gain is therefore that from the fourth row to the last. A wrong guess blamed the trace.
- What remains: about 6 CPU s on each storage machine for the bytes, and twice that on the slowest, on which every worker depends. The
  first 50 runs also start before the crowd is detected, and open 14,000 connections. Peers for small reads would avoid both.

### Crowds that share nothing

Relays had been measured only with identical runs. With 1,500 runs that each read 30 other headers, stopped at 30 s:

| | Stopped | Median stall s | Busiest node over mean |
| --- | --- | --- | --- |
| Groups of 16 (1dfe637) | 1,099 | 8.5, with most of the time outside stalls | 1.9 |
| The tree | 1,289 | 25.8 | 14.5 |
| A relay refuses its children after 128 misses | 1,156 | 28.8 | 4.7 |
| No relays (`PINCH_SHARING=peers`) | 0 | 2.0 | 4.6 |

A crowd is therefore now runs of one command (0d4ee3e). The cost is that a parameter sweep that reads the same headers gets no relays;
before relays, such a herd took over 44 s. A better signal would be the share of a run's requests that its relays had already seen. It
needs a change of the protocol, and was not built.

## Unexplained

- In the first minute after the publish, a lone run took 13.6 and 14.0 s. The same run took 4.0 s later.

## The worker's receive loop

On a busy machine, `recv_into`, `SSLSocket.read` and a memory BIO with 64 or 256 KiB reads all cost 1.0 to 1.3 CPU s/GB, within the
noise of each other. The kernel has no TLS offload. Nothing was changed.

## Do peers add anything beside the proxies?

Yes, for whole chunks, so they stay. Proxies cache only small reads, and exist only above 32 nodes. On one busy machine, 20 ms away, with runs that all read the same whole chunks:

| | With peers | `PINCH_SHARING=off` |
| --- | --- | --- |
| 28 runs without prefetch, 4 nodes of 100 Mbit/s: MB sent by the nodes; median stall s | 706; 21 | 1,211, 1,210; 27, 27 |
| The same with prefetch, one trial | 992; 24 | 2,031; 32 |
| 36 runs, 2 nodes of 1 Gbit/s, limited by 5 cores: median run s | 30, with two thirds of its bytes from peers | 33 |

The first 24 runs of a chunk are not redirected, so a larger herd should gain more. In the study of 300 headers on real machines, the median run got nothing from peers.
