# The cache's two tiers

## The problem

- The disk tier filled the scratch disk, and the analysis got ENOSPC. Each task of a Slurm job took a quarter of the job's memory.
- A pass from the disk tier cost over 2 CPU s/GB, and waits for it were up to a third of the stall on the small worker.
- In 256 MiB, the memory tier and the prediction process together held more than 0.2.0 did, so prediction waited on fast links ([prefetch-regression.md](prefetch-regression.md)).

Two designs were proposed: shared memory with a direct-I/O disk tier, and one mapped scratch file whose readers verify their copies. The result is the first, with the second's use of the page cache below 1 GiB.

**Conditions.** One virtual machine with a load of 25 to 150, cgroup v1, the emulated `wan` link, 4 worker CPUs, 8 storage nodes and an empty cache. `day` and `real` are at scale 0.125, and start without traces.
The new builds include other changes of the same day, so only they compare with each other. Differences below a fifth are noise.
The *slow disk* is emulated: ext4 on a loop device over a FUSE file of 125 MB/s. Its `strict_limit` is 35 or 70 MiB of dirty pages, about what cgroup v2 would allow. cgroup v2 itself was not run.

## The roofline

CPU s/GB on this machine under load: a direct read or write of 4 MiB 0.05, the hash 0.31, a copy 0.12, and the mount's reply about 0.4. So a pass through the mount cannot cost less than 0.75.

## The designs

| | |
| --- | --- |
| Direct | Shared memory, and a disk tier with `O_DIRECT`. Every disk hit is a demand or a plan's load |
| File (40e9a4c) | The whole budget in one mapped file, and the table in a memfd. Readers hash each block that they copy |
| **Buffered** | As Direct, but the file is in the page cache and has its own table. Readers copy with `RWF_NOWAIT` and hash. Any failure is a miss, so the agent's load, timeout and refetch apply unchanged |

Slowdown, and stall in seconds. Each figure is one pass.

| | 70e357c | Direct | File | Buffered |
| --- | --- | --- | --- | --- |
| `day`, 8 first runs | 1.58, 1.62, 1.58 | 1.63, 1.81, 1.73 | 1.61, 1.64, 1.69 | 1.64, 1.62, 1.71 |
| Its stall | 4.4, 4.2, 4.2 | 4.4, 7.2, 7.3 | 4.2, 3.9, 4.3 | 4.0, 4.3, 4.6 |
| Of which for the disk | 1.1, 0.6, 0.7 | 0.3, 0.5, 0.7 | 0 | 0 |
| `day`, slow disk | 1.60; 5.3 | 1.81; 8.5 | 1.97; 9.2 | 1.54; 4.3 |
| 15 idioms | | 1.93; 23.7 | 1.89; 18.7 | 1.97; 23.9 |
| `real`, 3 first runs in 648 MiB | | 1.94; 8.0 | 1.72; 5.3 | 1.69; 5.1 |
| The same, slow disk | | 2.66; 22.5 | **5.38; 66.5** | 2.10; 11.5 |

- **File loses on a slow disk,** since every fetched byte is dirty and the receiver waits for writeback. Two tiers can drop a block instead.
- File's agent died silently in one run of each of its last two passes of `day`, so those stalls are too low. The likely cause is SIGBUS from the truncation at the run's end.
  The prototype was never made safe: that needs `pwrite` in a thread, and staging memory outside the slots.
- Three of Direct's four passes of `day` have 2.4 s more from `cell_tuning`, whose density stream stopped early. A later build did not repeat it, in one run.
- File's lead in the idioms is mostly `thread_pool_images`, where lookahead lost its track in both other builds. The cause was not found.
- **No design made `day` faster than 70e357c.** The disk waits were a tenth of the added time, and hashing on hits costs some of that again.

On the slow disk, a later build of Direct took 2.14 times the local time in `real`, with 12.6 s of stall. With fetches that never wait for a spill in progress, it took 1.88, with 11.3 s and 4% more bytes.
That is within the noise, and was not kept.

Buffered is used below 1 GiB, and Direct above. With 2 GiB, the kernel would soon evict the file. With 16 GB under cgroup v1, gigabytes of dirty pages could delay the analysis's allocations. Neither was measured.

## A pass from the disk tier

1.2 GiB in shuffled reads of 4 MiB through the mount, over loopback, with a memory tier of 256 MiB. The CPU time is that of all of Pinch's processes.

| | MB/s | CPU s/GB | Median random 4 KiB read, ms |
| --- | --- | --- | --- |
| 70e357c | 412, 578 | 2.63, 2.26 | 2.0, 1.7 |
| Whole extents, no bounce buffer, no fetch process | 705 to 868 | 1.16 to 1.36 | 1.0 to 1.3 |
| 128 blocks loading at once, instead of 64 | 1,181, 1,201 | 1.10, 1.30 | 1.2, 1.3 |
| **256 blocks** | 1,415, 1,472 | 1.07, 0.99 | 1.2, 1.2 |
| Buffered, with 64 blocks | 1,437 | 1.31 | 0.15 |
| File | 1,160 | 0.98 | 0.14 |

After these runs, plans' loads were limited to two threads, and demands got their own. The event loop hashes, since a thread would wait for the interpreter lock once for each block.

**A hung read without a bounce buffer.** A read cannot be cancelled, but its slots must be reused. It goes through a second mapping. After the timeout, that mapping gets `PROT_NONE` and the slots' pages are removed.
The read has then either pinned pages that are no longer in the tier, or fails with EFAULT. The test covers the second case, with a pipe.
The first was tried once by stopping the slow disk: the late read overwrote the reused slots without this, and did not with it.

**Huge pages were rejected.** In a microbenchmark, they cut the first touch from 0.59 to 0.35 s and the release from 0.22 to 0.02 s for each GB of the tier, and direct I/O from 0.055 to 0.02 s/GB. Copies and hashing were unchanged.
That is under 0.1 s/GB for a run of 12 times the tier, and a part of a pinned huge page cannot be removed.

## Memory

While a buffered tier has room, blocks move there once they are read, and pinned ones after 50 ms without a read. The tier's growth rule and the exception for short round trips are deleted.

| Unreclaimable MiB of an idle run in 256 MiB, with the prediction process | After 1 MiB of reads | 20 MiB | 96 MiB |
| --- | --- | --- | --- |
| File | 59 | 60 | 62 |
| Buffered, moving only read blocks | 61 | 75 | 64 |
| **And the windows of an idle run** | 60 | 62 | 61 |
| 0.2.0, without that process ([K14](bugs/bug-K14-memory-kills.md)) | 40 | 63 to 67 | 78 |

These have the default budget. With 128 MiB, the disk tier is full after 94 MiB, and the memory tier then keeps up to 26 MiB.
**The first column is not closed.** The prediction process has 16 MiB of private memory, and only the agent's reaction frees it.

Runs with an OOM kill, of 3, when one allocation follows random reads of 256 KiB. The agent was running. None had a kill at 180 MiB, and all had at 202.

| Reads; MiB allocated | 9fa215b | 70e357c | File | Now |
| --- | --- | --- | --- | --- |
| 300; 190 | 3 | 0 | 0 | 0 |
| 300; 196 | 3 | 3 | 3 | 1 |
| 40; 190 | 0 | 0 | 0 | 0 |
| 40; 196 | 3 | 3 | 0 | 3 |

**The page cache is not free.** `pool_of_pixel_patches` maps 155 MB in 256 MiB, and the file's pages displaced its own.

| | Added CPU s | Stall s |
| --- | --- | --- |
| 70e357c; Direct | 11.7; 11.8 | 5.4; 6.2 |
| Buffered | 29.6 | 12.7 |
| With `sync_file_range` after each write. The wrong guess was that only dirty pages hurt | 30.9 | 13.9 |
| **Direct I/O from the first load that misses the page cache** | 12.0 | 7.2 |

## Scratch space

A thread samples the free space, and truncates the file by what the reserve lacks. Truncation needs no agreement with the scheduler or with other runs, since every block is verified when it is read, and it works on every file system.
It drops the last slots, not the least useful blocks. A stated budget is no longer reserved: that held space which the analysis might need, and `fallocate` could hang without a timeout.

## Untried, in order of expected gain

1. On a disk that is slower than the link, fetch instead of loading. It needs the disk's measured rate in the scheduler.
2. Buffered above 1 GiB, with a bound on its dirty pages. It removed 3.5 s of disk waits from `pair_correlations`.
3. Native asynchronous I/O for demands, which would save two wake-ups of the 1.2 ms.
4. Fork the prediction process from the agent, so that they share the interpreter and the imports.
5. Move a block that readers keep hashing back to the memory tier.
6. One bound on a reading process's decoded manifest pages, which is what remains of [F86](bugs/bug-F86-budget-for-each-dataset.md).
