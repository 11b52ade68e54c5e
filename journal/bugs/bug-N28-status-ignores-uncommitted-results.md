# N28: the status stayed healthy after the loss of an uncommitted result's chunk

**Found** by a reviewer, which was a model, from the documented limits.

**Symptom.** A task had exited with 0, both copies of one of its chunks were lost, and only the commit said so.

**Cause.** The audit compared only versions with the nodes' files.

**Fix.** It also treats each study's pending results as the versions of a separate dataset, so their damage delays no publish. The status names them as `STUDY/TASK (uncommitted)`.
That includes a restored result whose chunks `gc` has removed. `gc` still skips such a study until that task is run again or discarded, since it cannot tell the result from one on a node that may return.

**Cost.** Each audit reads the records of all uncommitted tasks, and each new result's manifest once. While more than 16 studies wait to be packed, as directly after the upgrade, it omits the results.

**Test.** `tests/faults/test_study_faults.py::test_status_reports_a_lost_chunk_of_an_uncommitted_result`.
