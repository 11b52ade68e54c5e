# K19: a study start saturates storage, and admission collapsed

**Found by** the benchmark of 1,500 workers on real machines: launches of 15 s, and up to 72 runs that the benchmark stopped after 32 s.

**Admission** collapsed because one conflict failed a whole batch of registrations. Each run now has a transaction of its own within the batch.

**Cause of the saturation.** Each run of a new study fetched about twice what it needed. A scan's window grew by three blocks for each that was read, and the replay of
another run's trace ran on into that run's shard. Both waste their last window, which was as large as a shard. Four runs of 12 MiB each fetched 155 MiB.

**Fix.** A plan whose end nothing indicates may pin a twelfth of the blocks that the run has read. The start of another command's trace gets 2 blocks instead of 64.
The bound is on the whole run's reads, so a long run pays for the slow start once. Unreleased work that rewrote the router was not taken over.

**Result.** The four runs fetch 52 MiB. 100 workers with distinct arguments on 36 nodes, on one saturated machine, had no failure, and fetched a median of 35 MB for 32, against 68 MB before.
The saturation by 1,500 workers needs many machines, and was not measured again.

**Test.** `integration/test_worker_limits.py::test_distinct_runs_of_a_study_fetch_only_their_shards`.

**Cost.** `python -m benchmarks.simulate` (20 ms) stalls 109.4 s in all instead of 103.7. A first run that scans, or a run with another parameter, stalls up to 0.9 s longer, and one trace 1.2 s.

## Other traces, whole files and strides

**Cause.** With traces of earlier commands, a scan aligned with them three times on weak evidence, and each plan prefetched 16 blocks from 8 MiB further on. Loops over files, chunk grids
and strides had no bound, and fetched 1.8 to 3.6 times a shard of 12 MiB (simulated).

**Fix.** A weak alignment with another command's trace is followed without prefetch until it is right. Loops, grids and strides of unknown length get the bound of a twelfth.
A plan whose reader skips over a fifth of its entries is exempt: with the bound, a third of a listing stalled 2.0 s instead of 0.3, which had ended an earlier attempt.

**Result.** Simulated shards of scans, files and Zarr chunks fetch 1.08 times their size at 2 and at 20 ms. A strided one fetches 1.33 times, since its first chunk is fetched whole.

**Test.** The case `earlier_traces` of the test above, and the tests of shards in `unit/test_prefetch_waste.py`. Both had been strict expected failures.
`test_a_loop_over_chunk_files_continues_in_the_next_row` failed with 30 misses of the 14 allowed, and was loosened until the next section's fix.

**Cost.** `python -m benchmarks.simulate` stalls 110.3 s instead of 109.4. A first run over files stalls about 0.3 s longer at 20 ms.

**On the real system.** 30 workers on 36 nodes, on four saturated cores, had no failure in three trials, and fetched a median of 37, 42 and 37 MB for 32. The largest run fetched 61 to 63 MB,
against 38 at f88f234 and 61 there with `PINCH_LOOKAHEAD=off`.

## Loops over small files

**Found by** the second reader of the worker's tests.

**Cause.** A loop over files of 300 KiB needs a window of about 40 blocks at 20 ms, which the twelfth allows only after 30 MiB.

**Fix.** A loop whose reads are all at most 512 KiB starts with 48 blocks instead of 8. The test has its limit of 14 misses again, and takes 2. A minimum of 16 to 32 blocks gave 23 to 28 misses,
and one of 48 for all plans made a shard of 1 MiB files fetch 1.25 times its size.

**Cost.** Such a loop wastes up to 3 MiB at its end, so a 12 MiB shard of small files fetches 1.25 times its size instead of 1.08 (`test_shard_of_small_files_wastes_at_most_3_mib`).
No rule avoids both, since nothing tells the end of a shard from the middle of a loop.

## The run that fetched 61 MB

**Cause.** It was no guess. In `python -m benchmarks.scale.local --storage-nodes 12 herd --dataset-chunks 400 --workers 30` on four cores, all runs had 33 to 35 MiB of distinct blocks,
but 14 received 52 to 55. After its 40th miss, a run requested 1.5 MiB of [padding](../transport.md#padding) from every node, of up to 48.

**Fix.** That burst is removed. The initial padding stays, at no more than 0.1% of the version. The same command then fetched 34 to 38 MB a run, instead of 35 to 58.

**Test.** `unit/test_warmup.py`.

**Cost.** The burst had been measured to save about 1.3 ms of 26 on a miss of 462 KB.

Any tester, reviewer or developer that this file credits was a model.
