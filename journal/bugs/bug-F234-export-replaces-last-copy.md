# `export --overwrite` replaced the last copy of a lost chunk

**Found.** By the operator tester. The file equalled an earlier version, which could then no longer be healed.

**Cause.** [The check of F101](bug-F101-export-removes-last-copy.md) covered only the files that the new version lacks.

**Fix.** It covers replaced files too. `--delete` skips it.

**Test.** `tests/integration/test_export_versions.py`: `test_last_copy_of_a_lost_chunk_is_replaced_only_with_delete`.

**Cost and limits.** Replaced files are hashed once more, and the nodes hash their old replicas. A paused node delays such an export by up to `--timeout`.

Revised by [F289](bug-F289-export-refused-while-rack-is-down.md) and [F290](bug-F290-export-fails-after-old-version-is-collected.md).

Any tester, reviewer or developer that this file credits was a model.
