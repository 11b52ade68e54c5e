# A partial export keeps a deleted version's files in another part of the copy

**Found.** By the second tester of the transfers' fixes. A chunk that only a deleted version had stays, with status 0, if it is in an excluded
directory, or if a partial export put it below another part of the copy. The first case shows at 820a07a too.

**Cause.** `_list_extra_paths` returns nothing for an excluded root, and only the records at or above each path outside the export are read.

**Fix.** The records of all paths in the copy's other parts and in excluded paths are read. If the directory above the export has no record of the dataset, it may be a home
directory, so only those entries are searched that the version has, or that a partial export has marked with `user.pinch.part`. In the copy of a deleted version, an excluded path
that the exported one lacks is refused, unless its ctime equals its mtime: an export sets the mtime, so such a file or directory is the user's.
`--delete` with an exclusion that matches such a path keeps it, as its help says.

**Test.** `tests/integration/test_export_versions.py`: `test_file_of_a_deleted_version_in_another_part_is_refused`, `test_nested_export_of_a_deleted_version_is_refused`,
`test_excluded_path_that_only_a_deleted_version_has_is_refused`, `test_parts_of_a_deleted_and_another_version_do_not_share_a_directory` and
`test_excluded_files_of_the_user_stay_in_the_copy_of_a_deleted_version`.

**Cost and limits.** A partial export walks the copy: with 100,000 files on a busy machine, it took 1.5 to 1.8 s instead of 0.7 to 0.8 s. An excluded path that the user has moved or
given another mode needs `--keep-extra` or `--delete` in the copy of a deleted version. A copy without extended attributes is [F37](bug-F37-export-mixes-versions.md).

Any tester, reviewer or developer that this file credits was a model.
