# An export kept a deleted version's excluded directory to which the user had added a file

**Found.** By the tester of the transfers' last fixes. It was a remainder of F314, and needed an exclusion of a directory that the exported version lacks.

**Cause.** The new entry made the directory's ctime equal its mtime, so it counted as the user's.

**Fix.** An export marks each directory of the version with the attribute `user.pinch.directory`. A marked directory is refused while any path in it has an assigned mtime.
The released builds mark nothing, so in their copies every excluded directory is searched.

Two other rules were rejected. A search of every directory refused the user's own clone with a virtual environment ([F380](bug-F380-export-refuses-excluded-clone.md)). Recording when
the export ended was not built: if only earlier ctimes count, that clone is refused after a repeated export, and if only those within the export count, the first export's files are missed.

**Test.** `tests/integration/test_export_versions.py`: `test_excluded_directory_of_a_deleted_version_with_a_user_file_is_refused` and
`test_excluded_files_of_the_user_stay_in_the_copy_of_a_deleted_version`.

**Cost.** One `setxattr` for each directory. If 820a07a made the last export and its version is deleted, an excluded directory of the user's with an assigned mtime in it needs `--keep-extra` or `--delete`.

Any tester, reviewer or developer that this file credits was a model.
