# F537: a committed virtual dataset read the worker's results directory

**Found by** the tester of studies. With a reused `--results-directory`, it read another task's data, and elsewhere fill values.

**Cause.** Only mount paths were known to be temporary.

**Fix.** The check of [references.md](../references.md). The run's record now has the paths that the run had.

**Test.** `tests/libraries/test_saved_references.py::test_task_with_a_broken_reference_fails_and_keeps_its_results`.

Any tester, reviewer or developer that this file credits was a model.
