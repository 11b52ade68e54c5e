# The agent's cost for each read and each transfer

## The problem

The real worker took 2.1 times the local time in the short form, and had never run through Pinch at full size, where the disk tier uses direct I/O.
At full size `unit_waveforms` fetched 29.7 GB, as much as with no cache, and the agent was saturated.

**The roofline.** `unit_waveforms` reads 248,000 snippets of 46 kB, and computes 0.6 ms for each on one of four cores. A total of 1.25 leaves all of Pinch 150 µs for a snippet.
Its 1.7 blocks take 140 µs to receive and hash, and 55% of them could come from the cache. The kernel's page faults add over 150 µs. So this run cannot reach 1.25 through a mapping.

**Conditions.** Emulated `wan`, 8 storage nodes, a worker of 4 CPUs and no traces. The *busy machine* is a 32-vCPU Xeon at a load of 25 to 70, on which a trivial Python call takes 150 ns.
Its wall times mean little. Its full-size files have periodic content, which only saves the cluster space. **Each of its figures is one run, with a sampling profiler in the agent.**

## The account at full size, before

| Run | Reads | Fetches; loads; spills | GB fetched | CPU s: agent; fetch processes; mount; prediction | Local CPU s |
| --- | --- | --- | --- | --- | --- |
| `unit_waveforms` | 315,000 | 214,000; 56,000; 24,000 | 29.7 | 137; 65; 53; 54 | 150 |
| `pair_correlations` | 115,000 | 32,000; 29,000; 23,000 | 4.4 | 47; 7; 10; 4 | 127 |
| `train_decoder` | 18,900 | 15,800; 13,900; 9,200 | 6.9 | 27; 15; 7; 7 | 165 |
| `population_svd` | 11,500 | 7,300; 2,400; 2,400 | 7.4 | 14; 11; 19; 2 | 128 |

| Unit of work, in the saturated agent | Python and system calls | Bytes |
| --- | --- | --- |
| A read: matching, predictors, trace | 170 µs, in over 200 calls | |
| A fetch of 1.7 blocks | 330 µs | 170 µs |
| A load of 1.5 blocks | 120 µs | 50 µs |
| A spill | 190 µs | |

The profile is flat: apart from TLS and the hash, no function has 3%. In `train_decoder` the same functions took twice as long, since the agent woke 15,000 times for 18,900 reads, each time with cold CPU caches.

## Each change

| Change | Evidence |
| --- | --- |
| **Disk jobs are batches** of up to 64 blocks, through native asynchronous I/O, and are timed in their thread | A thread had waited for the interpreter lock for each extent, so a fast disk looked slow and was bypassed. `unit_waveforms`: 29.7 GB fetched to 19.9. It saved no CPU time, since a spill and a load cost 70% of a fetch. Destroying the kernel's contexts adds 0.04 s to the exit of a run that used them |
| **Followers:** a stream that a known sequence explains is scored at every 16th read, and the history gets its last reads when it leaves | A loop of the scheduler and the predictors alone: 143 to 68 µs for a read. `unit_waveforms`: 257,000 scored matches to 31,000 |
| **Slack:** windows are up to 0.2 s longer, and the agent then polls the logs every 50 ms instead of 10 | `train_decoder`: 15,300 steps to 8,400. With followers and the next row, the agent and the fetch processes took 29 s instead of 41 |
| Fetch processes start once readers have waited for a busy agent for a second, also at 50 MB/s, and end after 3 s without need | Every run's first window had started two, which then stayed. At scale 0.4 they took 47 CPU s in eight runs, and now 17. A saturated agent needs them: `unit_waveforms` took 216 s without them, and 158 s with them before batches |
| A short extent takes the disk slots just released, and updates the tables slot by slot. Records are msgspec structs | Those functions were 15% of the agent in `pair_correlations`. The gain was not measured separately |
| **A slow disk still gets spills** | See the next section |

## Result

**The targets of 1.25 and 2 s/GB are not reached, and the median has not moved.** A quiet 32-core EPYC ran four clusters at once, with seed 5. The later build also has that day's changes to lookahead, the arbiter and the mount.

| `real`, first runs | c8d7889 | 302be4a9 |
| --- | --- | --- |
| Short form, three passes: total | 2.02, 2.02, 2.18 | 1.81, 1.81, 1.83 |
| Median | 1.71, 1.53, 1.74 | 1.60, 1.63, 1.63 |
| `unit_waveforms` | 5.93, 5.37, 5.35 | 3.42, 3.56, 3.69 |
| `population_svd` | 2.32, 2.13, 2.36 | 2.14, 2.06, 2.11 |
| `whiten_probe` | 1.71, 1.64, 1.68 | **1.98, 1.91, 2.03** |
| Added CPU s/GB, median | 8.4, 7.5, 7.7 | 7.2, 8.7, 9.3 |
| CPU s of the agent and the fetch processes | 65, 58, 60 | 51, 60, 62 |
| Scale 0.4, with direct I/O, one pass each on two machines, without `pair_correlations`: total | 2.14 | 1.75 |
| `unit_waveforms`; `train_decoder`; `register_movies` | 5.68; 1.76; 1.29 | 3.15; 1.37; 1.68 |
| CPU s of the agent and the fetch processes | 174 | 123 |

At scale 0.4, all nine runs of 302be4a9 took 1.76, with a median of 1.68 and 5.8 added CPU s/GB. Of 235 added CPU s, the agent has 115, fetch processes 20, the mount 48 and prediction 17.
The causes of the slower `whiten_probe` and `register_movies` are not known. Both wait longer for requested blocks. The whole suite was not run at full size, and a plain scan was not timed.

## 16 GB of memory and 102 GB of reads

Four processes read 20.5 GB five times, twice in shuffled tasks of 64 MiB, with the default budget of 28 GB. The output equalled the local copy's. The cache peaked at 21.9 GB, and unreclaimable memory at 1.7 GB.
On the busy machine it took 1.79 times the local time, at 2.3 CPU s/GB: agent 1.0, fetch processes 0.5, mount 0.55, prediction 0.2. The link allows no less than 33 s for the first pass, against 18 s locally.

It fetched 36.8 GB. After one slow period, the disk's backlog was 32 blocks, while a large memory tier spilled only in batches of 64. So nothing was written, and no job showed that the disk had recovered.
A batch is now at most half of the backlog. A test of the scheduler shows the fix. This run was not repeated with it.

## What failed, and wrong guesses

- **"Small requests can be merged."** That holds in the short form only. At full size a unit's snippets are 50 blocks apart, so a chunk has about 1.3 of them. Neither a request for several runs nor bridging gaps was built.
- **"The disk tier's hits will save the CPU time."** They save the link and the nodes.
- **A short scheduler slice** for the agent and the fetch processes (c8c83563, reverted), tried together with a switch interval of 1 ms: 1.82 against 1.79 at scale 0.4.
- Two busy samples did not tell a first window from a lasting load. Fetch processes then started in eight of nine runs of the short form, for about 1 CPU s each.
- A follower first kept to a pool's replay when its own stream's replay had ended: 448 misses instead of 46 (simulated). It now leaves when any replay does.
- A follower's replay did not move past hits that the agent had omitted: 13 misses instead of 4 (simulated).
- Slack under a plan that guides eviction displaced blocks with a known use, and fetched 2% more (simulated). It is limited to 1/128 of the cache there.

## Untried, in order of expected gain

[agent-profile.md](agent-profile.md) has a later profile, and what fewer wake-ups gain.

1. Move routing, hedging and the transfer's state into the fetch process. They are a quarter of a saturated agent that has such processes.
2. Keep a short extent's plan entry, pin, recency and eviction group in one record. They are four structures.
3. Hash loads outside the event loop, with one call for a batch. That is 30% of the agent in a pass from the disk tier.
4. Charge a plan for the blocks that it loads and nobody reads. Only fetches count as waste, and one run of shuffled tasks loaded 14,000 blocks and read at most 5,000 of them.
5. One wake-up for all pipelined responses of a connection. There are two for each response now.
6. A buffered disk tier above 1 GiB. The page cache has no room for it on a worker of 2 GiB, so it was not tried.
