# `pinch.open()` failed in a program that a dask task started

**Found by.** The tester of the handles' fixes.

**Symptom.** A run submitted a dask worker as a job, and then opened a second dataset. In a task's program, `pinch.open()` asked for a
dataset name.

**Cause.** The fix of F268 unset `PINCH_VERSION` along with replacing the pins.

**Fix.** The variable stays if the client has pinned that version.

**Test.** `test_dask_clients.py::test_program_of_a_task_keeps_the_default_dataset_of_its_worker`.

Any tester, reviewer or developer that this file credits was a model.
