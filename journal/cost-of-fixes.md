# What the fixes cost on the day's mix

`python -m benchmarks.run --systems mount --scale 0.25 --storage-nodes 8`, alternately with 820a07a, on an idle machine.

| Commit | Slowdown | 820a07a beside it |
| --- | --- | --- |
| 890260b | 1.56, 1.58, 1.60 | 1.54, 1.54, 1.57 |
| ead6b1f | 1.94, 1.89, 2.05 | 1.54, 1.56, 1.58 |
| 0be067d | 2.19, 2.38, 2.34 | 1.50, 1.50, 1.55 |

Timed alternately with each other, on a host that was busy during the first pair:

| Commit | Slowdown |
| --- | --- |
| 4e709ef (K14: the prediction process is paid for from the memory tier) | 2.16, 1.93, 1.80 |
| 1bbe573, its child (K19: a bounded window of scans and replays) | 2.14, 1.91, 2.03 |

So most of ead6b1f's cost is present at 4e709ef. The four earlier commits to the worker since 890260b change admission and pins, and were not timed separately.
The bounded window's cost is within the spread. The simulator had put it at 5% of stall time.

The further cost at 0be067d was not attributed by timing. Its candidates are 289f7d4 (K14: a later start of the prediction process) and e7e1bb2 (K19: a slow start of loops and strides).
