# The bytes' path from the socket to the reader

## The problem

A scan cost 2.9 to 4.2 CPU s/GB. Each 64 KiB block passed through a connection buffer, and was then copied, sealed, published, completed and
looked up by itself in Python. The roofline for handles is 0.5 to 0.75 s/GB on a quiet core: TCP 0.15 to 0.3, AES-GCM 0.1 to 0.2, BLAKE3 0.2 and two copies.

All figures are from one 32-vCPU machine at a load of 30 to 150, on loopback or the emulated `wan`, with TLS and 16 storage nodes. BLAKE3 took 0.25 to 0.3 s/GB
there instead of 0.2, so the roofline was about 0.75 to 1.1. Rates varied twofold with the load. Compare only CPU times within a row.

## Result

**The roofline was not reached.** The receiver is at 1.2 to 1.5 s/GB, of which Python is a quarter. The agent's scheduling and prediction add 0.6 to 1.1.

| CPU s/GB | 70e357c | After | What "after" contains |
| --- | --- | --- | --- |
| A fetch process, 4 handles, loopback | 1.72, 1.85 | 1.30, 1.45 | Only the table and afafbc2 |
| The same on `wan` | 1.87, 1.78 | 1.53, 1.57 | The same |
| The fetcher alone at 200 MB/s on `wan` (not alternating) | 2.25 | 1.56 to 1.60 | Also the watermark |
| The fetcher alone, µs for a request of one block: `wan`; loopback | 280; 202 | 260; 185 | afafbc2 |
| Scan through the mount, 2 cores, loopback | 4.41, 3.36 at 259, 276 MB/s | 2.22, 2.31 at 579, 484 MB/s | 330e2e3, with the scheduler on extents |
| The same on 4 cores | 3.50, 3.86 at 721, 777 MB/s | 2.74, 2.53 at 781, 846 MB/s | The same |
| A hinted scan by handle, 64 MiB budget, `wan`: the agent | 2.7 to 3.0 at 353 to 402 MB/s | 2.1 to 2.3 at 427 to 488 MB/s | 83a578f |
| `benchmarks.large_worker`, one run each: mount; handle; fsspec; Zarr | 3.64; 3.38; 3.50; 3.69 | 2.96; 2.49; 2.67; 3.19 | 0b36648 |
| `pinch export` of 4 GiB to tmpfs, loopback | 3.5, 3.6 in 5.3 s | 2.8, 2.9 in 5.2, 5.1 s | 0b36648 |
| A run of two small reads on `wan`, median of 12: wall s; the agent's CPU s | 0.51; 0.31 | 0.47; 0.25 | afafbc2 |

`large_worker` shared its four cores with the cluster, and its rates did not rise (458 to 569 MB/s before, 365 to 545 after). One pass of `benchmarks.data_path`
for each build showed slower fetches, hits and launches afterwards, while the load rose to 138 and its local reads slowed too. The alternating runs above did not
confirm that, and a 4 KiB hit of a handle took 8 µs of CPU time in both builds. Its anonymous memory rose from 75 to 81 MiB, of which the TLS client is about 2.

The day's first runs at scale 0.1 did not gain. Their slowdown was 1.50, 1.57 and 1.51 before, and 1.57, 1.72 and 1.55 at 83a578f (1.57 without the watermark). Added CPU time
fell from 14 to 17 s to 12 to 14, and stall rose by 0.3 s at most, but the residual rose from 1.2 to 1.7 s to 1.8 to 3.1. That build also has a new scheduler and cache, and the cause was not found.

## The table

| Option | Verdict |
| --- | --- |
| A row for each chunk with one generation | Evicting one block would invalidate copies of its neighbours. Not built |
| A chain of published extents | A lookup among sparse reads walks up to 64 entries, and an eviction splits one. Not built |
| **A tag and a generation for each slot, and a chunk's row as a hint** | The tag is key minus slot, so one comparison of bytes checks a run of any length, even across chunks |

A row has 256 bytes, and exists only for a chunk with a cached block. One-block files therefore cost 0.5% of the tier, and scans 0.1%.

| µs, best of six | Invalidate | Publish | Look up |
| --- | --- | --- | --- |
| 64 adjacent slots | 9 | 11 | 3 |
| 16 blocks in 4 runs | 13 | 11 | 11 |
| 64 scattered slots: first version; with scalar paths | 271; 71 | 145; 70 | 85; 82 |

Wrong guess: that extents would be long. The real worker's reads are small, and the first version took 9% of its agent. Slots also fragmented, from runs of 15
blocks to 4.5 within 4 GB, until the allocator looked for runs. A separate path for a read within one block takes 0.9 µs instead of 1.6.

## TLS

A loop that only receives 1 GiB into cold memory, three times each. The losing receivers existed only in that loop.

| Receiver | CPU s/GB | Context and handshake, ms | Import |
| --- | --- | --- | --- |
| `ssl` socket, OpenSSL 3.0 | 1.06 to 1.14 | 6.4 to 8.4 | |
| `ssl` with a memory BIO | 1.00 to 1.04 | 5.8 to 6.7 | |
| pyOpenSSL's public API with a memory BIO | 0.93 to 0.98 | 2.0 to 3.0 | 55 to 63 ms, 5.0 MB |
| `SSL_read` into the slot | 0.59 to 0.66 | 2.2 | The same |
| **The same through `cryptography`'s binding, with a BIO over the receive buffer** | 0.56 to 0.59 | 1.8 to 2.3 | 8 ms, 1.6 MB |

The public API gains a tenth, checks no host name, and would slow every launch. The binding is not a stable interface, so `tls_socket.py` checks for the names that
pyOpenSSL does not use, and `ssl` takes over without them. Both clients pass the same tests of refusals. Cheaper handshakes repay the import.

A memory BIO keeps its largest size, which had ruled it out ([transport](transport.md)). A read-only BIO over one buffer for the whole thread keeps nothing.
An idle connection still holds 45 kB, against 27 with `ssl`. Without ML-KEM it would be 36, which is not worth a weaker key exchange.
Without `SSL_MODE_RELEASE_BUFFERS` it would be 73, to save 3% of the profile.

## Receiving into the slot

[Block verification](block-verification.md) had rejected this, because a hedge has two responses for one slot. Responses arrive in order, so a transfer's missing
blocks are always a suffix, and one index describes them. The first response with a valid block table writes directly. Another one verifies each block in its own buffer
and then copies it. Every response asks for its buffer again before each read, and discards the bytes of verified or cancelled blocks.

## Wake-ups

At 200 MB/s, a wake-up delivered 60 to 80 KiB. Sleeping 2 ms in each iteration showed the possible gain, 2.1 to 1.5 s/GB, but capped the rate at 390 MB/s.

| `SO_RCVLOWAT` within a prefetch's body | None | 256 KiB | **512 KiB** | 1 MiB |
| --- | --- | --- | --- | --- |
| CPU s/GB at 200 MB/s | 1.89, 2.23 | 1.59, 1.69 | 1.56, 1.56 | 1.57, 1.57 |
| MB/s at saturation, four more runs | 478 to 525 | | 473 to 505 | |

An [earlier attempt](fetch-processes.md) lost a sixth of the rate, and its cause is still unknown. This one lowers the watermark for a body's last 96 KiB, and counts
bytes that wait in the kernel as activity, so that a slow node is not taken for a silent one. Demands never use it.

## What gained nothing

- **Larger requests.** Four readers on `wan`, three runs each: 3.16 to 3.33 s/GB with 1 MiB, 3.16 to 3.25 with 2 MiB, and 3.23 to 3.29 with 4 MiB. The fetcher alone
  gains 0.1. Peers and caches serve at most 1 MiB, so requests stay at that. afafbc2 has the partial results of fetch processes that larger ones need.
- **A fetch process on the real worker.** Five first runs at scale 0.125, one pass each: a slowdown of 2.72 without and 2.71 with one, and 97 and 102 added CPU seconds.
  It took 12 s and relieved the agent of 9. Receiving is 15 to 30% of that agent's time, and plans, predictors and the disk tier are most of the rest.
  Processes therefore start at 200 MB/s instead of 50.
- **A fetch process on two cores:** 516 and 576 MB/s, against 579 and 484 without.
- **Starting with one process** (0b36648). On busy cores it never reached the 85% at which the count doubles. One gives 574 and 745 MB/s, and two 804 and 848.
- **Smaller requests in an export.** On `wan` it gets 360 MB/s, and a tenth of its segments are sent again. Sequential requests of 1 MiB removed the retransmissions,
  but took 12.3 and 14.0 s instead of 12.0 and 11.4. Each process waits for its whole batch of 8 chunks before it starts the next.

Sharing with peers costs under 0.3% of the profile while no node has invited the worker to serve. Serving itself was not timed.

## Untried, in order

1. Two batches at once in each process of an export, with 1 MiB requests.
2. One request for scattered blocks of a chunk. A request of one block costs about 200 µs, of which its bytes are 60.
3. A short path in `Router.choose_route` for two warm replicas. It is 15% of such a request.
4. Decrypting records with `AESGCM` and the session's keys, which would save both copies inside OpenSSL, at most a sixth. It means implementing the record layer.
