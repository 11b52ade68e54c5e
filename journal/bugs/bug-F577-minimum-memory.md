# F577: a memory limit of 48 MiB was admitted

**Found by** a model tester.

**Symptom.** Every second run was killed.

**Cause.** The minimum was below what Pinch's processes take.

**Fix.** It is 64 MiB, which sufficed for the tester.

**Cost.** Limits from 48 to 64 MiB are refused.

**Test.** `integration/test_process_limits.py::test_run_that_cannot_fit_is_refused`.
