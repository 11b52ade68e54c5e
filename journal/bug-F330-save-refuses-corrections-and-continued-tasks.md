# F330: `save` refuses two kinds of valid work (open)

**Found by** the tester of the last fixes. Both are regressions, from the fixes of F309 and F315, which are kept because they prevent duplicated rows.

**Symptom and cause.** A rerun of only `alpha=0.1/subject1.parquet` looks like a rerun that writes fewer parts. A continued task whose earlier save only removed a part
has no saved file that identifies that save as its own, so it conflicts with a version that has added a part there.

**Fix to try.** Compare the commands for the first, and record the output directory's identity in a saved version for the second. Neither has been attempted.

**Test.** In `integration/test_save_conflicts.py`, `test_first_numbered_file_of_a_partition_is_corrected` and
`test_task_is_continued_after_a_save_that_only_removed_a_part`, both expected to fail.
