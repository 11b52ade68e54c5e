# K28: a background reader had a new `--max-fetch` count, and was in no report

**Found by** the review of the documented limits.

**Cause.** An agent's set of read blocks ended with it. Continuing only the count had once stalled a reader that read its blocks again ([finding 19](../earlier-promise-checks.md)).

**Fix.** The mount server keeps the set of blocks and pages that it has read, and sends it to each later agent with the count and the limit. Each such agent's report goes to
the history, since standard error may be closed. Asking the old agent for its set would also cover handles, but not a killed agent ([K32](bug-K32-identical-runs.md)).
For a `--with` dataset, the count is the server's own, and it asks the agent for the limit ([F184](bug-F184-background-reader-loses-limit.md)).

Concurrent default budgets fit the machine through the [memory monitor](../memory-pressure.md). Each default disk tier stops growing while half of its size is still free.

**Refetches** still count once: the budget forces them, and failing the run would lose a valid result. They were silent until the summary line, which a killed
run never prints. The agent now prints a notice once the traffic exceeds twice the limit, or the version, by 30 MiB, and at each doubling. The script
`k28_refetches_have_no_bound` demands a bound on traffic, so it still exits with 1; its run prints the notice.

**Test.** `integration/test_continued_fetch_count.py`; `integration/test_memory_pressure.py::test_default_budgets_of_concurrent_runs_share_the_memory`;
`integration/test_scratch_faults.py::test_default_budgets_of_concurrent_runs_share_the_disk`, which passed without a change;
`integration/test_worker_limits.py::test_refetches_beyond_twice_the_limit_are_announced_during_the_run`, and beside it `test_max_fetch_bounds_refetches`, an expected failure: the bound on traffic is open.

**Cost.** An update of a bitmap for each read through the mount, and about 100 bytes for each file or 64 MiB that it reads.

## Proof

No bound on traffic is possible for a run that must succeed. A cache of C bytes holds at most C of a working set of W, so each further pass fetches at least W - C: 24 MiB in the script.
The analysis chooses the number of passes. A bound would have to exceed the budget, or fail a run that the budget merely slows, and the budget's promise allows fetches to stall but not that excess.

What the limit counts is stated in docs/semantics.md, docs/reference.md and `pinch run --help`: the distinct 64 KiB blocks and manifest pages that the analysis reads, cached or not.
`test_refetches_beyond_twice_the_limit_are_announced_during_the_run` shows that the rest is not silent.

Any tester, reviewer or developer that this file credits was a model.
