# The rules and values of prefetch and fetching

docs/design.md states the principles. These are the details as of 0.3.0. [Predictors](predictors.md), [rent or buy](rent-or-buy.md),
[the scheduler](scheduler.md) and [fetch processes](fetch-processes.md) have the measurements behind them.

## The arbiter

The *arbiter* turns proposals into *plans*, and decides what each may fetch:

- **Credit.** A confirmed block earns credit, and a block that the reader passes costs credit. After wrong or wasteful
  plans of its kind, a plan starts without credit, and is followed without prefetching until it is right again. Isolated matches of random reads
  move no window.
- **Known sequences first.** While replay or lookahead explains a file's reads, guesses from patterns start without
  credit, and those that name the same blocks are cancelled. While over four misses overlap, none starts. They resume when it stops.
  The replay of an earlier pass gives way to proven lookahead.
- **Competing plans.** A trace loses 30% of its credit for each fetched read that it lacks. A guess that wastes most of its blocks stops while a more accurate plan
  explains the reads, or while over eight misses overlap. A plan that is behind takes slots from larger windows that do not hold its read.
- **Price.** A miss is worth the bytes that the link delivers in a round trip, shared among overlapping misses. On a busy cluster it is worth at most
  a chunk, and less for random reads of a few pages. Searches that avoid no miss get 3% of the time that misses take, and those that keep failing back off.
- **Unknown ends.** A scan, a stride or a loop over files of unknown length, or the replay of another command's trace, prefetches at most a twelfth of
  what the run has read, or 8 blocks, or 48 in a loop over small files. Its last window is wasted, and in a study that is another run's shard. A pattern whose reader skips
  over a fifth of its entries is bounded only by its credit.
- **A quiet cluster.** A replica that has admitted fewer than four runs in four seconds says so in the admission. Such a run may prefetch what 3.5 round trips
  deliver despite an unknown end, and half the price of each avoided miss pays for blocks that the reader skips. Any other run gets that after 10 s.
  The allowance falls to nothing as the load that nodes report in their responses rises from 0.4 to 0.8.
- **Waste.** Once the cache drops unread blocks, all predictors whose blocks are mostly unread share one allowance: a quarter of
  what the run's reads have needed. Exempt is one that avoids most misses and fetches no dropped chunk again, like a stream ahead of a sparse scan,
  and on a quiet cluster, what the price has paid for.

## The scheduler

The scheduler works on extents, adjacent blocks of one chunk. A chunk's state is a few 64-bit masks, so an event
costs as much for 4 MiB as for one block, and the agent merges the small hits of a scan into reads of 1 MiB. `tracker.py` matches reads against plans,
`prefetcher.py` fills their windows, `demands.py` serves misses, `cache.py` owns the slots, and `limit.py` owns `--max-fetch`.

- **Concurrent readers.** In a rerun, one plan follows all recorded threads, and any reader may confirm its entries. That serves
  tasks from a queue. A reader that keeps to one recorded thread also gets its own plan, so readers may drift apart.
- **Disk tier.** Plans load its blocks ahead of the reader. A loaded block keeps its disk slot until another block needs it.
  A full tier keeps its content while replacing it would gain no hit. If the disk is slower than the link and the cluster is quiet,
  a plan that falls behind fetches instead.

## Fetching

A request has at most 1 MiB. Of overlapping responses, one decrypts into the slots, and a hedge copies only verified blocks
([journal](../journal/byte-path.md)). The agent starts two *fetch processes* when it uses 60% of a CPU at 200 MB/s or more, or one at 80% and 50 MB/s, once readers have waited for 40% of a second. It doubles
them while they use 85% each: at most one for two CPUs and for each 512 MiB of the memory limit, and none with fewer than three CPUs. They end after 3 s without need.
They only receive and verify. A transfer's slots stay reserved until its process has confirmed their end or has exited. A fetch process
that is silent for 1 s is killed, and its work is repeated. They end after 30 s of little traffic.

A node answers a connection's requests in order, except that demand overtakes prefetch. While one waits for the disk, it starts the reads of the next 64 blocks.
