# F546: a removed nested task returns

**Found by** a model tester, at 2fda4512. A new task `sub-01` with a directory `ses-1` revived the removed task `sub-01/ses-1`, and every later commit was refused.

**Cause.** A task counted while its directory existed, and a commit dropped only the writers above a new task.

**Fix.** A task counts only while the version has one of its files, and a commit drops the writers both above and below a new task.

**Test.** `tests/integration/test_study_model.py::test_removed_task_does_not_return_below_a_new_one`
