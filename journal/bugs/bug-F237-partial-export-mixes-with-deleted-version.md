# A part of a version was exported into the copy of a deleted one

**Found.** By the operator tester. One chunk, or a new subject, of version 2 went into a copy of version 1, with status 0. So did a directory
beside one that had an older copy of a symlink's target.

**Cause.** Records were read only if the export's own destination had one, or had paths of the version.

**Fix.** Each path beside the export is checked against its own record and those above it. If no manifest describes that export, the path is
compared with the version, or refused if the version lacks it. Copies of symlinks' targets are compared too.

**Test.** `tests/integration/test_export_versions.py`: `test_part_is_not_exported_into_the_copy_of_a_deleted_version` and
`test_part_is_not_exported_beside_another_versions_copy_of_a_symlink`.

**Cost and limits.** Such a copy is hashed for each partial export, until the whole version is exported to it. Inside a neighboring directory,
only the version's own paths are compared.

Revised by [F292](bug-F292-partial-export-keeps-nested-file.md).

Any tester, reviewer or developer that this file credits was a model.
