# K19: a study start saturates storage, and admission collapsed

**Found by** the benchmark of 1,500 workers on real machines: launches of 15 s, and up to 72 runs that the benchmark stopped after 32 s.

**Admission** collapsed because one conflict failed a whole batch of registrations. Each run now has a transaction of its own within the batch.

**Cause of the saturation.** Each run of a new study fetched about twice what it needed. A scan's window grew by three blocks for each that was read, and the replay of
another run's trace ran on into that run's shard. Both waste their last window, which was as large as a shard. Four runs of 12 MiB each fetched 155 MiB.

**Fix.** A plan whose end nothing indicates may pin a twelfth of the blocks that the run has read. The start of another command's trace gets 2 blocks instead of 64.
The bound is on the whole run's reads, so a long run pays for the slow start once. Unreleased work that rewrote the router was not taken over.

**Result.** The four runs fetch 52 MiB. 100 workers with distinct arguments on 36 nodes, on one saturated machine, had no failure, and fetched a median of 35 MB for 32, against 68 MB before.
The saturation by 1,500 workers needs many machines, and was not measured again.

**Test.** `integration/test_worker_limits.py::test_distinct_runs_of_a_study_fetch_only_their_shards`. Its case with traces of earlier commands is **open**, and a strict expected
failure: several alignments each waste a window, and the runs fetch 55.3 MiB of the 52.8 allowed.

**Cost.** `python -m benchmarks.simulate` (20 ms) stalls 109.4 s in all instead of 103.7. A first run that scans, or a run with another parameter, stalls up to 0.9 s longer, and one trace 1.2 s.

**Open: shards of whole files.** A loop over 12 MiB of files in listing order still fetches 2.3 to 2.8 times that (simulated). The same bound on `replay.loop` and `shift` gave 1.08, but broke
three tests of `unit/test_predictors.py`: a third of a listing stalled 2.0 s of the 1.3 allowed, a grid missed more, and another seed's trace cost more bytes. The bound on `replay.loop` alone broke them too.
`unit/test_prefetch_waste.py::test_shard_of_whole_files_fetches_little_more_than_it_needs` is an expected failure.
