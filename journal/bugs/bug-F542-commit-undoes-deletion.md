# F542: a commit restores a file that a save has deleted

**Found by** a model tester, at 2fda4512. The same deletion by `publish --remove` was a conflict.

**Cause.** The attributions were the origin of the three-way comparison, and saves and whole publishes removed them.

**Fix.** Those commands keep a displaced item ([the design](../committed-results.md)). A deletion that release 0.3.0 has saved makes the task stale, but left no record for a conflict.

**Test.** `tests/integration/test_study_model.py::test_commit_does_not_undo_a_deletion`
