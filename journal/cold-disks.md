# Chunks outside the page cache

**Problem.** Every benchmark had kept its chunks in tmpfs or in the page cache, which 40 TB will not be. A node answered a connection's
requests one at a time, and each cold one waited for the disk three times: the inode, the block table and the data.

A node now reads the data beside the block table. While a request waits, it also starts those of the next 64 blocks. The same lookahead
starts a proxy's forwards and a cache's fills. Answering out of order was rejected, since HTTP/1.1 cannot.

Stall seconds of first runs through handles on emulated `wan`, one run each, on a busy machine. The disk is simulated: 8 ms for each first
open and each absent page, with unlimited concurrency, as an array has. A single spindle would gain less.

| Analysis | 16 nodes: no disk | Before | After | 200 nodes with proxies: before | After |
| --- | --- | --- | --- | --- | --- |
| `widefield_response` | 0.25 | 0.43 | 0.43 | 0.64 | 0.80 |
| `spike_waveforms` | 0.47 | 0.94 | 0.64 | 1.39 | 0.78 |
| `cell_tuning` | 0.32 | 0.53 | 0.34 | 0.67 | 0.46 |
| `motion_correction` | 1.12 | 1.45 | 1.22 | 1.76 | 1.79 |
| `cell_cutouts` | 0.42 | 0.57 | 0.45 | 0.54 | 0.93 |
| `noise_levels` | | 18.2 | 15.5 | | |

Small scattered reads gain, and large ones do not beyond the noise. `noise_levels` has about one request on a connection at a time, so
its gain is that of the first change alone.

On a real disk with a latency of 0.1 ms (`python -m benchmarks.cluster.serve DIRECTORY --cold`, one run each), a batch of 64 blocks took 23
instead of 27 ms, and one of 4 chunks 27 instead of 21. The extra thread calls cost 16 to 39% more CPU for each cold request. Requests
that the page cache answers start no lookahead.
