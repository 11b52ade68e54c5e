# F740: the report of a committed study had an empty timeline

**Found** by a reviewer of [F516](bug-F516-task-records-outgrow-replicas.md)'s fix, which was a model. No release had it.

**Symptom.** Seconds after a commit, `pinch report --study` drew each task with the duration 0.

**Cause.** A pack omitted `renewed_at`, which is an ended attempt's end. The model test excluded that field from its comparison.

**Fix.** A pack has it, to the millisecond, as the difference from the start and the wall time. That costs about 2 bytes a task.

**Test.** `tests/unit/test_task_packs.py::test_packed_study_answers_like_an_unpacked_one`.
