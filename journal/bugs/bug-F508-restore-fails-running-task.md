# F508: a restore failed running tasks, and a commit saved their earlier results

**Found** by a tester, which was a model.

**Symptom.** A task that had begun after the backup exited with 74. The study showed its earlier attempt as succeeded, and a commit saved that result with status 0.

**Cause.** Runs registered again after a restore, and attempts did not.

**Fix.** An attempt that the replicas do not know registers again, with its number and start. That succeeds only if it is from before the restore, and the task's record is older, or is absent
without a discard or commit since the restore. Attempts after a restore are numbered from 1000001, so no clock orders them against lost ones.

A reviewer, which was a model, found two gaps. A restore revived an attempt that had been refused as superseded (F741), so its process now remembers that refusal. One that is
superseded within 30 s before the metadata's loss has had none. A discard before a task's renewal failed that task (F742), so it waits like a commit.

**Cost.** A commit waits until 40 s after a restore, by when every running task has renewed. A task that is suspended for longer is unknown to that commit.

**Test.** `tests/faults/test_study_faults.py::test_newest_attempt_of_each_task_continues_through_a_restore`.
