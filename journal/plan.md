# Estimating a run

`pinch plan` has to answer in seconds for traces from 10 accesses to 5 million, and the simulator needs about 0.2 ms a block:
a run of 1.6 TB would take over an hour. The last section has the final error. Times are from a busy 32-vCPU machine.

## Sampling

The synthetic trace has 5 million random reads of 64 KiB (229 GiB distinct) at 300 MB/s over a 150 MB/s link. Arithmetic gives
9.1 minutes of stall. The real run is the three shuffled passes of the last section, with budgets of 128 and 600 MiB.

| Step | Synthetic: stall, time to plan | Real: planned stall (measured) |
| --- | --- | --- |
| Bytes from Belady on a hashed sample of the blocks; stall from simulating 40,000 blocks of 16 segments, scaled by fetches | 13.7 min, 13.7 s | |
| Stretch the sample's gaps to the whole trace's compute time for each fetch, and simulate 12,000 blocks | 9.5 min, 6.4 s | 2.0 s (10.6), 0.0 s (5.6) |
| Take the link's rate from the best whole second of a run, not from the scheduler's estimate | | 3.3 s (9.6), 0.6 s (6.2) |
| Also queue the sampled misses on the link at their own times, and take the larger stall | 9.5 min, 4.8 s | 6.4 s (10.5), 4.9 s (4.3) |

- The first figure was too high because windows lose the reuse between them, and so fetch more for each second of compute.
- Stretching the gaps fixed that and hid bursts: the first pass fetches everything, and the later ones only a part.
- The scheduler's estimate is a maximum over 0.1 s samples. It gave 200 MiB/s for a link of 149.
- The last step does not make planning faster; 6.4 and 4.8 s differ by the load.
- The remaining gap at 128 MiB was not isolated. The run fetched 8% more than Belady, and the traced compute time varied from 10 to 15 s
  with the machine's load.

Not built: simulating a hashed sample with a proportionally smaller budget. At 1/400 the budget would be below the minimum, and
the prefetch window would no longer resemble the real one.

## Other arguments

For a trace of another subject or parameter, nothing says which reads will recur. One figure from replaying that trace was 0.00 s
for nearly every run, against 0.04 to 7.6 s measured, so the plan is a range whose upper end is a simulation with no trace.
It is wide where index inference works, because the simulator has no file content: 7.4 s against 0.9 measured.

## Measured error

`python -m benchmarks.plan_error --scale 0.12` plans each run of the day's mix and then executes it through the mount: once on
the emulated `wan` link with 128 MiB, and once with `--link narrow --budget 16MiB`. The last row is a script that makes three
passes of 256 KiB reads over 1 GB in a shuffled order, on `narrow`, with budgets of 128 and 600 MiB. All were measured on a
busy 32-vCPU virtual machine, and recorded at commit 12b8036.

| The trace is of | Runs | Bytes transferred | Stall time |
| --- | --- | --- | --- |
| The same command | 16 | Planned at most 8% too low | Planned up to 0.6 s too low |
| Another subject, parameter, code or version | 24 | 12 in the range; the others up to 1.9 times its upper end | 22 in the range or up to 0.6 s above it. The two runs that read at random: 7.6 s for at most 2.2, and 12.9 s for at most 9.8 |
| The same command, sampled and limited by the link | 2 | Planned at most 8% too low | 10.5 s for a planned 6.4, and 4.3 s for 4.9 |

The model has no cold connections, CPU contention or prediction process, and plays parallel readers one after another. A trace
omits some very fast rereads of cached blocks, so a plan for a much smaller budget than the traced run's can be too low.
