# `save` refused a correction and a continued task

**Found.** By the tester of the last fixes. Both were regressions, from the fixes of F309 and F315.

**Cause.** A rerun of only `alpha=0.1/subject1.parquet` looked like a rerun that writes fewer parts. A continued task whose earlier save only removed a part had no saved file that identified that save as its own.

**Fix.** One file with a custom prefix and a number above 0 is a correction, since writers number parts from 0. A save that removes paths creates `.pinch-overlay/saved-DATASET_ID-NUMBER` for its new version.

**Test.** `tests/integration/test_save_conflicts.py`: `test_first_numbered_file_of_a_partition_is_corrected`, `test_task_is_continued_after_a_save_that_only_removed_a_part` and
`test_save_that_changes_nothing_does_not_adopt_another_runs_removal`. The first one's case `subject0` is the expected failure.

**Cost and limits.** A read-only output directory, or a save that is killed after its commit, gets no marker. The later refusal then names the path to exclude.

## Attempts

Comparing the commands mixed every shorter rerun whose command had changed: see [F40](bug-F40-save-keeps-stale-chunks.md#attempts).

## Proof

Correcting `subject0.parquet` of three leaves the same paths and records as a rerun that writes one part of three with that prefix (`test_rerun_with_fewer_named_parts_is_refused`). Accepting both duplicates
rows, and refusing both loses nothing. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
