# K19: a study start saturates storage, and admission collapsed

**Found by** the benchmark of 1,500 workers on real machines: launches of 15 s, and up to 72 runs that the benchmark stopped after 32 s.

**Admission** collapsed because one conflict failed a whole batch of registrations. Each run now has a transaction of its own within the batch.

**Open: the saturation.** Each run of a new study fetches about twice what it needs, since the scan of its shard runs on into its neighbors', and large ranges are forwarded through
caches. One machine does not reproduce a failure: 16 workers on 36 nodes all succeeded, and docs/scale.md has their figures. They do show the excess, 68 MB for 32.

Unreleased work ended a replay where traces diverge, routed by response time and earned direct connections sooner. On real machines that took a quarter-size model from stalls of 12 s to 1.6 and
3.9 s. It rewrites the router and three predictors, was measured only as a whole, and cannot be measured again without those machines, so it was not taken over.

No test shows the saturation, which needs many machines. `integration/test_worker_limits.py::test_distinct_runs_of_a_study_fetch_only_their_shards`, an expected failure, shows the
excess: four runs of 12 MiB each fetched 155 MiB.
