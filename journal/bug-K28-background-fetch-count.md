# K28: a background reader had a new `--max-fetch` count, and was in no report

**Found by** the review of the documented limits.

**Cause.** An agent's set of read blocks ended with it. Continuing only the count had once stalled a reader that read its blocks again ([finding 19](promise-check.md)).

**Fix.** The mount server keeps the set of blocks and pages that it has read, and sends it to each later agent with the count and the limit. Each such agent's report goes to
the history, since standard error may be closed. Asking the old agent for its set would also cover handles, but not a killed agent ([K32](bug-K32-identical-runs.md)).
For a `--with` dataset, the count is the server's own, and it asks the agent for the limit ([F184](bug-F184-background-reader-loses-limit.md)).

Concurrent default budgets fit the machine through the [memory monitor](memory-pressure.md). Refetches still count once, which docs/guarantees.md now says plainly: they are
forced by the budget, and the summary states them. The script `k28_refetches_have_no_bound` therefore still exits with 1, and
`integration/test_worker_limits.py::test_max_fetch_bounds_refetches` is an expected failure.

**Test.** `integration/test_continued_fetch_count.py`; `integration/test_memory_pressure.py::test_default_budgets_of_concurrent_runs_share_the_memory`.

**Cost.** An update of a bitmap for each read through the mount, and about 100 bytes for each file or 64 MiB that it reads.
