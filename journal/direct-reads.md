# Bulk reads of a far worker

**Problem.** Above 32 nodes and 8 ms, large reads went through a proxy for the whole run, so the cluster sent 1.9 bytes for each byte read.

**Roofline.** Forwarding a chunk costs about 10 ms of CPU time, and a handshake under 4. But a new connection delivers its first chunk after about
0.2 s at 20 ms, and a proxy after 0.05 s. To reach a replica of most chunks, a run needs connections to about 70% of the nodes.

## Options

320 node processes over the emulated `wan` link, a small worker, whole chunks in random order, one trial each. The load average was 40 to 100, so
only large differences in stall mean anything. *Sent* is the cluster's bytes, padding included, for each byte that the forwarding build fetched.

| Option | Run | Stall s, against forwarding | Sent |
| --- | --- | --- | --- |
| Prefetch goes directly to a new connection (0a3f567) | 1.3 GB, three runs | 16.4, 11.2, 11.1 against 4.0, 3.2, 3.4 | 1.13, 1.07, 1.05 |
| One such connection in 8 round trips, and all stay open (48558bb) | 1.3 GB, two runs | 11.6, 10.5 against 4.1, 3.3 | 1.7, 1.8 |
| | 12 GB | 57 against 35 | 1.14 |
| **Connect and pad in the background** (68f973b) | 8 GB | 15 against 22 | 1.13 against 1.93 |
| | 1.7 GB, with computation | 1.1 against 1.2 | 1.51 against 1.94 |
| The same on 64 nodes, two trials | 4 GB | 7.7, 10.0 against 8.0, 8.2 | 1.07, 1.08 against 1.60 |
| | 1.7 GB, with computation | 2.6, 1.0 against 1.4, 1.6 | 1.14, 1.15 against 1.54, 1.59 |

- Wrong guess: prefetch can wait for slow start. Its lead is about three round trips, so the reader waited for every new connection.
- Wrong guess: transfers in slow start fill the in-flight limit, so pacing them helps. Each still stalled the reader, and there were as many in the end.
- Now a forwarded response starts a connection to its replica, and 18 blocks of padding open its window. Reads use it only afterwards.
  With fetch processes, the process that will own it opens it. Small reads use such a connection too.
- The overhead is fixed: about 0.9 GB on 320 nodes. By proportion, 1,000 nodes need a run of 30 GB to reach 1.1.
- An idle connection takes 46 to 50 kB. A small worker keeps 256, which reach a replica of about half of the chunks on 1,000 nodes, so **there it stays
  near 1.5** (calculated). With 96, the 8 GB run on 320 nodes sent 1.45. A memory tier of 288 MiB allows all 768.
- Near workers connect directly, as before, but earn a connection for each 2 MiB instead of 256. Blocks from peers earn none, so a herd's handshakes stay bounded.

## Untried, in order

1. Place a dataset on fewer nodes, or let each node read its machine's other disks. One connection would then reach many replicas.
2. Connect to the replicas of a plan's chunks before the window reaches them.
3. Pad a connection that moves to a new fetch process, too.
