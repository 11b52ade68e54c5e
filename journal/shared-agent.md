# The shared agent, the default budget, and --max-fetch for hits

Several runs on one machine should have one budget, and a rerun should find its blocks on disk. One run's failure must not
reach another, and nothing may leak over thousands of runs.

## Options

| Design | For | Against |
| --- | --- | --- |
| One process, one arena and one `Cache`, with a scheduler for each run | A lone run gets all the memory. Reruns hit in memory. Concurrent misses coalesce | One core for all runs, and an agent is CPU-bound at 400 MB/s. An unexpected exception ends every run. A transfer has one run's capability and timeout, but several runs' waiters. Keys have 6 bits for the version, so they need recycling, and a new version shares no key. Every run can see every block, so `--max-fetch` needs a check on the hit path |
| **A process for each run, over a common disk cache keyed by content** | The run's code is the private agent's, and the hit path is untouched. Exit frees everything. A new version hits for free | Memory is in fixed shares. Every fetched block is written to disk. The scheduler's knowledge of the future does not guide the disk |

Only the second was built. The first was rejected on the reasoning above, without a measurement.

The disk cache's tables are shared memory without locks. Asking the supervisor for each transfer would put one process on
every run's miss path, and a lock would let a paused run block the rest. Since every block is verified on its way back
anyway, the tables can be hints.

## Eviction

A working set above the budget is the normal case, and under FIFO or LRU a rerun of one hits nothing: each miss evicts the
block that is needed next. The store evicts from the run that started longest ago, its last blocks first, and a run does not
evict its own. A rerun of twice the capacity then hits the whole capacity (`tests/unit/test_shared_store.py`). So that a long
session does not freeze the cache, a run counts as new after 60 s without use, or after four capacities have bypassed it.

## Measurements

Medians of 5, alternately, on a machine with a load of 55. A 400 MiB scan through a handle, and 150 scattered misses without
prefetch. The private agent had 128 MiB, as much as a share.

| | Private | Shared, cold | Shared, rerun |
| --- | --- | --- | --- |
| Miss on `wan`, ms | 32.4 | 32.8 | 0.9 |
| Miss on loopback, ms | 3.6 | 3.1 | 1.7 |
| Scan on `wan`, MB/s | 406 | 358 | 402 |
| Scan on loopback, MB/s | 393 | 328 | 254 |

Writing through costs a cold scan 12 to 17%. The rerun's scan was slower than the network, because the reading threads also
hashed, and gave up the interpreter lock for each block. Hashing on the event loop instead took it from 323 to 488 MB/s (7
runs each). The disk reads 1.4 GB/s.

2,000 runs, four at a time, a tenth of them ended without a final record, with a working set of twice the disk cache: the
supervisor had 20.2 MiB and 6 descriptors after every 500, half of the bytes came from the cache, and every read matched the
source.

## The default budget

It was half of the memory limit, at most 2 GiB, which left a real worker's 50 GB unused. Reserving half of the free scratch
space for every run would take it from the analysis's outputs, and from runs that need a few megabytes. The default tier is
therefore allocated as it fills. A failed write already only dropped the block.

The scheduler alone, filled as for a 50 GB budget (750,000 slots), first took 29 ms and 29 MiB to construct, and its tables
peaked at 439 MiB against an allowance of 367. With a lazy free list and 640 bytes a slot, these are 2 ms, and 408 against
457 MiB. One step still pauses for up to 0.25 s of CPU at that size.

## --max-fetch and hits

A hit does not ask the agent, so a run could read the limit by demand, and then whatever prefetch had left in the cache.
Counting in the reader would slow every hit. But reads are a subset of fetches, so nothing can go wrong until more than the
limit has been fetched. From then on the arena withholds blocks that have not been read, and their first read is a demand.
