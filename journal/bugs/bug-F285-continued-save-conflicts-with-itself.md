# A continued output directory conflicted with its own save

**Found.** By the tester of the transfers' fixes. A task replaced its own file, another task added one beside it, and the first task's next save exited with 2.
It was a regression from F215.

**Cause.** The run's version was compared with the base as a whole, so one version's removal and another's addition counted as a replacement.

**Fix.** The version that removed the path must also have added a part that the output lacks.

**Test.** `tests/integration/test_save_conflicts.py`: `test_continued_task_does_not_conflict_with_its_own_save` and `test_part_that_was_replaced_twice_conflicts`.

**Cost and limits.** The versions are bisected before a refusal. The changes of a deleted version count as the next one's.

Any tester, reviewer or developer that this file credits was a model.
