# A scratch disk that fills or fails

**Problem.** The scheduler took its capacity from the budget. When a write failed, the slot went back to the free list, so
retention kept fetching whole chunks for a disk tier that stored nothing. 4,000 random 4 KiB reads of a 200 MiB file, on a
256 MiB worker whose analysis had filled 80% of the scratch disk, transferred 2,624 MiB. Without prefetch: 191 MiB (loopback).

**Options.**

| Option | Result |
|---|---|
| Reserve the default budget at the start | Not built. It takes space that the analysis needs, and does nothing for EIO or copy-on-write file systems |
| Poll `statvfs` | Not built. It shows no quota, no I/O error and no read-only remount |
| Count only the slots whose writes have succeeded, after any error | 373 and 377 MiB. Chosen |

The remainder is what the predictors waste in any cache that is smaller than the file. Simulated, for 1,500 such reads of 96 MiB
on the `lan` profile, a 16 MiB memory tier fetched 628 MiB alone and 642 MiB above a disk on which every write failed.

One slot is probed for every 256 evictions, and each success admits two more, so a disk that is freed again is used again.
The scheduler needs neither a clock nor the error number for this.

**The shared agent** had no storm, since its runs plan for memory alone. But segments that could not be written became the next
run's first victims, so that run cached little. After a failed write, empty segments now go last for a minute.

**`ulimit -f`** also applies to memory files, so the memory tier's `ftruncate` failed. Both tiers are now sized within it.

## Blocks that were dropped beside a free disk tier

`test_corrupt_disk_cache_is_fetched_again` reads 100 MiB twice, with every other block on disk corrupted in between. About 122 MiB
must be fetched. It once fetched 168 MiB under load. Measured over loopback, on a busy machine:

| Change | MiB fetched |
|---|---|
| None (16 runs) | 123 to 156 |
| The first guess: a corrupt block retired its slot and stopped the tier's growth. Now only 16 in a row do (8 runs) | 123 to 166 |
| Prefetch waits only for spills in progress while blocks return from disk (8 runs on 2 CPUs) | 130 to 161 |
| Prefetch waits if no spill has started yet, or if its block is on disk (6 runs on 2 CPUs) | 136 to 160 |
| **It also waits for a fetched block, while blocks return from disk** (6 runs on 2 CPUs) | 125 to 132 |

Counters showed the cause. In the second pass, prefetch used up the free slots within one step, and then took 360 to 1,160 slots
by dropping blocks instead of writing them to disk. A first pass still drops blocks rather than wait for a slow disk.
