# Fetch processes

At 585ef15 one process received, decrypted, hashed, copied and scheduled every block. Eight readers of a mount got 330 to
360 MB/s of a link that carries about 900, with the agent at a whole core.

All figures are over emulated links, with TLS and 16 storage nodes, from `benchmarks.large_worker`. *Quiet* figures are from a
32-core machine that ran nothing else. *Busy* ones are from a machine with a load of 12 to 14, and only those of one
comparison compare. CPU time is that of all of Pinch's processes on the worker, for each GB that the analysis read.

## The roofline

A bare receiver of 1 MiB ranges over TLS on loopback, which hashes each block:

| Receiver | GB/s | CPU s/GB |
| --- | --- | --- |
| `ssl`, 1 process | 0.40 to 0.56 | 1.2 to 1.6 |
| `ssl`, 4 processes | 0.90 to 1.29 | 1.2 to 1.7 |
| `ssl`, 4 threads | 0.48 to 0.62 | 2.8 to 3.7 |
| pyreqwest, 8 requests | 1.0 | 1.7 to 1.8 |
| obstore, 8 requests | 0.9 to 1.0 | 3.4 to 3.9 |

Threads contend for the interpreter lock at every TLS record, and the native clients cost more CPU time, so Pinch uses processes.
The mount adds 0.6 to 0.9 s/GB, mostly in the kernel and in copies. That makes 1.8 to 2.5 s/GB before any scheduling.

## The design

The agent reserves slots and chooses a source. A fetch process gets one message for each range, writes verified blocks to those
slots, and answers once. It publishes nothing, so killing it cannot expose a partial block. A slot stays reserved until its writer
has answered or has been reaped. The disk tier's reads, writes and hashes are jobs of the same kind. Without a fetch process the
agent calls the same classes.

## What each change gains

**Fetch processes.** Quiet, 8 readers, 4 GiB through the mount, the default budget, three alternating runs. 14d3b46 also has
lookahead, whose process is listed separately.

| | 585ef15 | 14d3b46 |
| --- | --- | --- |
| `lan`, no trace: MB/s | 331 to 361 | 808 to 843 |
| CPU s/GB: all | 3.95 to 4.35 | 5.86 to 6.42 |
| agent | 2.96 to 3.25 | 1.21 to 1.25 |
| 8 fetch processes | | 3.21 to 3.25 |
| mount | 0.96 to 1.06 | 0.83 to 0.87 |
| prediction process | | 0.58 to 1.05 |
| Loopback, with the trace of that run: MB/s | 308 to 350 | 512 to 531 |
| CPU s/GB of the agent | 2.97 to 3.37 | 2.00 to 2.03 |
| Random misses a second, 16 readers, `lan`, with both traces | 971 to 1,015 | 1,090 to 1,225 |

The rate rose 2.4 times, but so did the CPU time, by half. The count doubled whenever the processes used 60% of a core each. A
lightly loaded process wakes up for every packet, so halving its bytes does not halve its share, and the count reached 8.

**Doubling at 85%** (e37ded1). Quiet, one run: 4 processes took 2.98 s/GB instead of 3.21 to 3.25, at the same rate, and private
memory fell from 225 to 164 MiB. Two of four other scans still reached 8. That commit also has the new predictors, which are the
likely cause of 894 MB/s on loopback and 1,587 misses a second. Without any prediction there are 1,966.

**The small worker** (256 MiB, one reader of 1 GiB on `wan`, quiet, three alternating runs) starts no fetch process. It got 264
to 298 MB/s against 254 to 366 at 585ef15, with its agent at a whole core. It fetched 1.2 GB instead of 1.1, and had 68 MiB of
private memory instead of 49, since the prediction process now starts for this scan.

**Real size.** Two passes over 47 GiB with the default budget did not end within a limit of 225 s, which included publishing and
a run of the small worker. The cause is not known. On a machine with a load of about 35, twelve passes over 8 GiB through the
mount, in 16 GB with a 6 GiB budget, read 103 GB with correct checksums, at 511 to 1,006 MB/s and 4.1 s/GB. The cache peaked at
5,986 of 6,144 MiB. Private memory was not steady: its peaks in the four quarters were 222, 247, 292 and 310 MiB. That includes
tables and plans that the budget counts, and it has not been broken down.

The changes to the blocks in flight (effd97a) and to the filling of slots have not been measured by themselves.

## Where the CPU time goes

Busy, sampled during the scan on `lan`.

- **A fetch process:** kernel 29%, interpreter 26%, OpenSSL 26%, BLAKE3 8%, libc 7%.
- **The agent:** 93% in the interpreter and 2% in the kernel, so no data passes through it. It takes about 65 µs for each block.
  Observing reads is 40%, planning and eviction 27%, starting transfers 12%, and completing them 12%. No function has more than
  6% by itself, and dictionary lookups are 28%. The cause is that the scheduler's tables, plans and eviction queues have an entry for
  each 64 KiB block. Only tables of extents would remove it, and they have not been built.
- **A random miss** costs the agent 0.6 to 1.0 ms, half of it in the predictors (before 1be5dff). 3,000 a second need 0.33.

## What failed

- **`SO_RCVLOWAT`** at the rest of the response, up to 256 KiB, to wake up less often. Busy, one reader and two fetch processes
  on `wan`, three alternating runs: the processes took 1.86 to 1.97 s/GB instead of 1.99 to 2.17, but the rate fell from 501 to
  533 MB/s to 395 to 458.
- **Spreading the block keys.** Blocks of different files have equal low bits, and so collide in dictionaries. With a
  multiplier on the file ID, four dictionary operations took 0.30 µs instead of 0.38 to 0.45. That is too little for a new key format.
