# `export --overwrite` removed the last copy of a lost chunk

**Found.** By the operator tester. The file equalled an earlier version, whose chunk `verify` had reported as lost.

**Cause.** A match with a manifest was taken as proof that the cluster has the content.

**Fix.** The storage nodes hash the replicas of those files first. A lost chunk, or one that cannot be checked, is a refusal.
`--delete` skips the check.

**Test.** `tests/integration/test_export_versions.py`: `test_last_copy_of_a_lost_chunk_is_removed_only_with_delete`.

**Cost and limits.** The nodes read both replicas of what is removed, and a paused node delays the export by up to
`--timeout`. An administrator who deletes and collects that version during the export is not noticed.

Any tester, reviewer or developer that this file credits was a model.
