# What the fixes cost on the day's mix

`python -m benchmarks.run --systems mount --scale 0.25 --storage-nodes 8`, alternately with 820a07a, on an idle machine.

| Commit | Slowdown | 820a07a beside it |
| --- | --- | --- |
| 890260b | 1.56, 1.58, 1.60 | 1.54, 1.54, 1.57 |
| ead6b1f | 1.94, 1.89, 2.05 | 1.54, 1.56, 1.58 |

So nearly all of the cost arose between those two commits. It has not been attributed. The candidates are the bounded window of scans and replays
(K19, 1bbe573), the prediction process's reserve (K14, 4e709ef), and the mount's shorter caching of attributes (F188). The simulator had put the first at 5% of stall time.
