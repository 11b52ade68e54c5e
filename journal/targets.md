# The goals, and the latest figure of each

**Of 39 goals, 7 are met, 30 are missed, and 2 are not measured.** A row with several goals is met only if all are. *Not measured* means that no measurement of this design decides it.

*Real* is real virtual machines. *Emulated* is one machine with an emulated link, of 20 ms unless stated, and *loopback* one without. Only the figures of 7fbf7a88 are of this release: the others have not been repeated,
and many are single trials on a busy machine. † marks the commit that recorded a figure, where the journal names no build. Slowdowns are relative to a local copy.

| Goal | Latest figure | Commit | Kind | Journal | Verdict |
| --- | --- | --- | --- | --- | --- |
| **A worker of 256 MiB** | | | | | |
| Analyses that were not tuned on: total 1.3, and worst run 2 unless its reads are unknowable | No suite is still held out. First figures: 2.79, and over 3.7. After tuning: 2.04 to 2.08 and 2.02 to 2.10, with worst runs of 5.7 and 9.9 | 4ff7053, c8d7889; 7fbf7a88 | Emulated | [held-out-idioms](held-out-idioms.md), [time-account](time-account.md) | Missed |
| The day's mix at scale 0.25: 1.25 | 1.44 to 1.49 | 7fbf7a88 | Emulated | [time-account](time-account.md) | Missed |
| The first 31 idioms: total 1.5, median 1.35 | Every second one: 1.91 to 2.16; 1.67 to 1.74. With 8 later idioms: 2.41 to 2.47 | 7fbf7a88 | Emulated | [time-account](time-account.md) | Missed |
| The library workloads: first runs 1.25, exact reruns 1.1 times the floor plus 0.3 s | Four of seven: first runs 1.40 to 2.07, and reruns 0.94 to 1.54 | 7fbf7a88 | Emulated | [Below](#last-measurements) | Missed |
| Launch and exit: 0.16 s | 0.27 to 0.28 s | 7fbf7a88 | Emulated | [time-account](time-account.md) | Missed |
| Any run on any link: 1.05 times its time with `--no-prefetch` | Two Parquet columns: 1.0 to 1.3. Earlier, eleven other runs were faster with prefetch | 4ae5aaa1 | Emulated | [competing-plans](competing-plans.md), [prefetch-regression](prefetch-regression.md) | Missed |
| Memory besides the cache: 60 MiB, not growing | After a scan: median 46 MiB, but up to 90. Earlier, 57 and 62 in two runs of the mix. Growth was not measured | 7fbf7a88 | Loopback | [time-account](time-account.md), [launch-time](launch-time.md) | Missed |
| **A worker with 4 busy cores** | | | | | |
| Analyses that were not tuned on: total 1.25, median 1.2, worst 1.6 | After tuning, at scale 0.125: 1.79 to 1.90; 1.62 to 1.68; 3.4 to 3.9 | 7fbf7a88 | Emulated | [time-account](time-account.md) | Missed |
| Their added CPU time, median: 2 s/GB | 6.1 to 9.1 s/GB | 7fbf7a88 | Emulated | [time-account](time-account.md) | Missed |
| A scan by `read` on 4 cores: 1.6 GB/s, which is twice JuiceFS's rate, and 1.5 CPU s/GB | 1.16 to 1.30 GB/s; 1.6 to 1.8 s/GB | 7fbf7a88 | Loopback | [Below](#last-measurements), [byte-path](byte-path.md) | Missed |
| The same on 2 cores: 1.0 GB/s | 0.58 and 0.48 GB/s | 330e2e3 | Loopback | [byte-path](byte-path.md) | Missed |
| Shuffled `mmap`, 4 readers: 1.2 GB/s and 2.5 CPU s/GB | 0.74 to 0.84 GB/s; 3.0 to 3.2 s/GB | 7fbf7a88 | Loopback | [Below](#last-measurements), [mount-reads](mount-reads.md) | Missed |
| A pass from the disk tier: 1.0 CPU s/GB | 1.2 to 1.9 s/GB, with 15 to 25% of it fetched again | 7fbf7a88 | Loopback | [Below](#last-measurements), [cache-design](cache-design.md) | Missed |
| A predicted 4 KiB read or page fault: 35 µs | A cached read through the mount: 64 to 75 µs. A pushed page: median 15 to 23 µs, mean 160 to 323 | 7fbf7a88; ca54b244† | Loopback | [time-account](time-account.md), [mount-reads](mount-reads.md) | Missed |
| CPU time of an unpredictable read: 2 ms on average | Prediction alone: 2.1 ms a read in one run, and about 10 ms a wait in another | d9bacca1† | Emulated | [lookahead-stacks](lookahead-stacks.md), [gathers](gathers.md) | Missed |
| **The budget** | | | | | |
| No cache byte above the budget, pushed pages included | The two tiers stayed within it in every run. With the page cache, 6 of 264 samples exceeded it, by pages that had been mapped | 7fbf7a88; e1ac240d | Emulated | [small-reads](small-reads.md) | Missed |
| A known sequence of 2, 10 and 50 times the budget: 1.15 times Belady's bytes, and 2% unused | With 128 MiB: 1.06 to 1.12, 1.04 and 1.01. With 48 MiB: **1.19 to 1.34,** 1.07 and 1.01. At most 0.3% unused | d537f0ae | Simulated | [Below](#the-known-sequences) | Missed |
| No trace and busy nodes: 1.1 times the bytes of an LRU cache of whole chunks | Only for an earlier design without a price: up to 1.75 | b0225ed8† | Simulated | [passes](passes.md) | Not measured |
| A wrong trace: 1.1 times the time and 1.2 times the bytes without one | Of 264 pairs, 12 exceed the time (worst 1.20), and 13 the bytes (1.78) | 443491d3 | Simulated | [competing-plans](competing-plans.md) | Missed |
| **Many workers** | | | | | |
| A new study of 1,500 runs on 1,000 nodes at 2 ms: median stall 0.5 s, p99 3 s | 1.0 to 1.9 s; 4.3 to 5.6 s | f36dc390 | Real | [many-machines](many-machines.md) | Missed |
| The same at 20 ms: 1.5 s and 7 s | 7.6 to 8.3 s; 14 s | f36dc390 | Real | [many-machines](many-machines.md) | Missed |
| Storage CPU time for one of its runs: 50 ms | 304 to 359 ms at 2 ms, and 466 to 484 at 20 | f36dc390 | Real | [many-machines](many-machines.md) | Missed |
| Meanwhile, another run: p99 launch 1 s, and 1.25 times its quiet time | Launches of up to 1.7 s. Up to 1.45 times at 2 ms, and 2.3 at 20 | f36dc390 | Real | [many-machines](many-machines.md) | Missed |
| The lab at peak, 56 workers: total 1.4, p99 of predictable runs 2.5 | 2.05 and 2.11; 3.8 and 5.6 | 6e669204 | Real | [many-machines](many-machines.md) | Missed |
| The same through warm cache nodes: never slower, and unpredictable runs 1.5 | Only before prefetch bypassed congested cache nodes: 3.5 to 4.7 against 2.1 to 2.3; 6.2 to 7.6 | 58e1645 | Real | [earlier-scale-figures](earlier-scale-figures.md) | Not measured |
| Bytes sent for each byte of a long run, 20 ms from over 32 nodes: 1.1 | 1.07 to 1.08 on 64 nodes, and 1.13 on 320. About 1.5 for a small worker on 1,000 | 68f973b | Emulated; calculated for 1,000 | [direct-reads](direct-reads.md) | Missed |
| A demand read on a node that prefetch saturates, p99: 2 ms plus one disk access | From memory: 1.8, 1.8 and 2.3 ms. With a disk whose reads take 13 ms alone: 61 ms | c8d7889; 6e669204† | Loopback, emulated disk | [storage-cpu](storage-cpu.md), [demand-priority](demand-priority.md) | Missed |
| A small job beside another user's 8 scans, on slow disks: 2 times | 1.3 and 1.5 on emulated disks, but 2.9 and 3.0 on disks that a cgroup limits | 6e669204† | Emulated | [demand-priority](demand-priority.md) | Missed |
| One storage machine of 8 cores: 2.5 GB/s | One node, the default, sends 0.65 to 0.85 GB/s. Four on one machine were not timed | c8d7889 | Loopback | [storage-cpu](storage-cpu.md) | Missed |
| **Faults** | | | | | |
| No wrong byte, mixed version, or lost version or result in 1,000 faults under load | None in 986 faults of nodes and 2,365 of workers. Power loss was not among them | 7fbf7a88 | One machine | [promise-check](promise-check.md) | Met |
| A node is killed, or goes silent, under 200 readers: p99 of the added stall 0.25 and 0.5 s, and no failed run | 0.53 to 1.92 s, and 1.04 to 1.76 s, but 0.42 to 0.69 s without a fault. No run failed | 6e669204 | Real | [many-machines](many-machines.md) | Missed |
| A node is 10 to 100 times slower: p99 of 4 MiB reads 2 times, a publish 1.5 times, and the status names it | Reads 1.04 times at most, and named after 24 s. A publish loses 4 to 5 s, so a short one misses | f95c8866†; b71fe11f† | Emulated; calculated for a publish | [slow-nodes](slow-nodes.md), [placement](placement.md) | Missed |
| New jobs wait and run if all replicas are unreachable for 60 s | They wait for the stall timeout of 300 s, and ran after a tester had cut off all replicas for 60 s | f591d698 | Emulated | [replaced-tests](replaced-tests.md) | Met |
| Usable share of unequal disks: 85% | At least 90%. A running cluster of 4 nodes took 85% with no disk full | b71fe11f† | Calculated; loopback | [placement](placement.md) | Met |
| Repair of a node of 4 TB on an idle cluster of 100: 30 minutes | Median 14, worst 29, with the links as the limit | 448b2e1b† | Calculated | [repair-speed](repair-speed.md) | Met |
| **Versions** | | | | | |
| Append 1 GB to 20 TB: 20 s | 17 to 19 s, with the inodes in the page cache | eb38b242† | Calculated from loopback | [appending](appending.md) | Met |
| 256 concurrent appends: all in 60 s | 37 and 49 s | eb38b242† | Loopback | [appending](appending.md) | Met |
| One version of 1,500 tasks' results: the commit in 10 s, and 0.5 s more for a task | 4.85 s. A task adds 0.33 to 0.45 s for up to 105 kB, but 0.55 for 10 MB, and 0.54 to 0.62 in 256 MiB | 03b25aae† | Emulated | [studies](studies.md) | Missed |
| Listing an object store for an import: one request for 1,000 keys | 2 requests instead of 1,205 for 300 nested keys, which an import lists twice | d5f9119b† | Loopback, a mock | [exact-imports](exact-imports.md) | Met |

## The known sequences

That row was simulated for this table, with `create_scattered_reads` and `simulate_rerun` of `tests/unit/test_scheduler.py`, on `wan`, with a memory tier of at most 64 MiB.
Twice the budget was read 3 and 8 times, 10 times the budget 3 times, and 50 times the budget twice. [scheduler.md](scheduler.md) has 1.06 and 1.20 for the two cases that now take 1.19 and 1.34,
with a reader of half the speed. The cause of the difference was not examined. The benchmarks' small worker has 128 MiB, where the goal is met.

## Last measurements

**Library workloads.** One pass of `benchmarks.main_job --short --suites SUITE`, four suites at once on 8 cores each of an otherwise idle machine. Every output matched.

| Suite | First run | Exact rerun | Another subject | GB read; fetched by the first run |
| --- | --- | --- | --- | --- |
| `duckdb_parquet` | 2.07 | 1.54 | 2.42 | 0.71; 2.40 |
| `mne_epochs` | 1.44 | 0.94 | 1.64 | 0.60; 3.26 |
| `phy_memmap` | 1.68 | 1.16 | 1.73 | 0.41; 0.58 |
| `spikeinterface_analyzer` | 1.40 | 1.48 | 1.71 | 0.58; 1.21 |

**Throughput.** Four processes on 4 cores each read a file of 1 GiB in pieces of 1 MiB, and added one byte of each page. The cluster had 8 storage nodes on other cores, over loopback, and the budget was 6 GiB.
Slurm's variables stated 2 GiB of memory, without a cgroup. Each case ran three times, and found the traces of the earlier runs. Times are from launch to exit, and include the analysis's own.
The pass from the disk tier is the difference between runs of two passes and of one.
