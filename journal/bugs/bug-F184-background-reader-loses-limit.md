# F184: a background reader waited forever at a limit that its run did not have

**Found by** the tester of the worker's limits, as a regression of [K28](bug-K28-background-fetch-count.md), with a `--with` dataset that fitted the budget, or after `pinch limit`.

**Cause.** The count continued, but the limit did not: an agent publishes only that of its first version. The next agent resolved the command line's limit against a divided budget.
The same happened to the first dataset if the run had not read it.

**Fix.** The reply to `OpenVersion` has the limit in force, as a last field that older readers ignore. The mount server of a `--with` dataset asks at its start, and again before the run's agent ends.
The first dataset's limit is kept even with a count of 0. If the launcher is killed, a reader from outside the run gets the limit that the `--with` dataset started with.

**Test.** `integration/test_continued_fetch_count.py::test_background_reader_has_the_limit_of_its_run`, and the script `worker_background_reader_of_second_dataset_stalls` in both modes.

**Cost.** Up to two messages for each `--with` dataset.

Any tester, reviewer or developer that this file credits was a model.
