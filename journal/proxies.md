# Large, distant clusters

**Problem.** The mix had only been run on 16 storage nodes, to all of which a worker connects at its start. On 200 nodes over the
emulated `wan` link, first runs stalled 3 to 6 times as long. Nearly every chunk needed a new connection: two round trips of handshakes,
about five of slow start, and 2.2 ms of the worker's CPU.

## Options

| Option | Why not, or why |
| --- | --- |
| Connecting to every node at the start | 2.2 s of CPU for 1,000 nodes, and 1 GB of padding to open their windows. Not built |
| TLS resumption across nodes | Python's `ssl` cannot share ticket keys, and slow start would remain. Not built |
| A larger initial window | It needs root on each node's routes. Not built |
| The crowd's caching nodes for every run | They hide the readers from the replica, so a herd would never be sent to its peers |
| **Nodes that forward the worker's own request** | The worker's connections are those of a 16-node cluster, and the replica still sees each capability and offer |

A proxy stores a whole response before it sends it, which adds 2 ms to a demand at 1 Gbit/s. Streaming would have to abort the worker's
connection whenever a replica fails in a response.

## Gains

Stall seconds of first runs through handles on emulated `wan`, one run each, on a busy machine:

| Analysis | 16 nodes | 200 nodes, direct | With proxies |
| --- | --- | --- | --- |
| `widefield_response` | 0.25 | 2.48 | 0.53 |
| `spike_waveforms` | 0.47 | 1.29 | 0.65 |
| `lfp_spectra` | 0.30 | 1.44 | 0.41 |
| `cell_tuning` | 0.32 | 1.09 | 0.35 |
| `motion_correction` | 1.12 | 4.62 | 1.40 |
| `cell_cutouts` | 0.42 | 2.15 | 0.50 |
| `noise_levels` | | 27.4 | 11.7 |

On real machines, with 1,000 nodes on 100 cores and a worker 20 ms away, five first runs through the mount took 5.50 times the local time
without proxies and 3.17 with them (ff735dd, one pass each, `--scale 0.3`). `noise_levels` stalled 48.7 and 20.9 s.

The first version chose 16 random proxies, and divided the replicas among them by a hash that differed in each run. A proxy's own
connections were then new too. Now the partitions are the same for all workers, and a machine keeps its proxies. With 200 nodes, medians
of three alternating runs: `widefield_response` 0.53 to 0.42 s, `cell_tuning` 0.36 to 0.31, `cell_cutouts` 0.57 to 0.40.

On an idle machine with 200 nodes, the eight first runs through the mount took 79, 81 and 80 s at b096bd0, and 52, 50 and 51 s at a7635d9,
alternately. Their stalls fell from 43 to 44 s to 14 to 15 s.

## Costs and limits

- Forwarded bytes are sent twice. A node's link rate is unknown, so the limits are on queues and on response times.
- In a herd 2 ms from the nodes, the smoothed round trip passed 8 ms under load, and some workers took proxies. The kernel's minimum is
  used now.
- On `lan`, 200 nodes still stall about twice as long as 16 (`noise_levels` 5.4 against 2.5 s). The cost there is the handshake's CPU time,
  2.2 ms on the client and 1.9 on the server. Proxies were not tried on that link.
- Proxies were not measured in herds, where they are off, or under a load that saturates the nodes.
- `pinch export` uses none: 843 MiB took 3.6 s from 200 nodes and 3.3 s from 16.
