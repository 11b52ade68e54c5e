# A partial export kept a deleted version's file in a neighboring directory

**Found.** By the tester of the transfers' fixes. Version 2's directory went beside a chunk that only version 1 had, with status 0.

**Cause.** The fix of F237 compared only the version's own paths there.

**Fix.** In the copy of a deleted version, a path that the version lacks refuses the export at any depth.

**Test.** `tests/integration/test_export_versions.py`: `test_part_is_not_exported_beside_a_nested_file_of_a_deleted_version`.

**Cost and limits.** The user's own files there need `--keep-extra`, as for an export of the whole version.

Any tester, reviewer or developer that this file credits was a model.
