# Exports kept chunks of another version or directory

**Found.** By the transfer tester. A Zarr array had the sum of neither version after a symlink became a directory, after the
latest version was deleted, and after `sub-02` was exported over `sub-01`.

**Cause.** Unknown files counted as the user's too readily: only the destination's own record was read, its root was ignored
for an equal version, and only the new version was searched for symlinks.

**Fix.** `origins.py` reads the records of every directory above each unknown path. Each must name this dataset, the same
directory and an existing version that has no symlink there. The record has a new optional field, its time, so that a later
export further down supersedes an outer one. Paths outside the export that differ from the version are refused if their
origin is unknown.

**Test.** `tests/integration/test_export_versions.py`: `test_chunks_of_an_earlier_export_are_not_taken_for_the_users` and
`test_deleted_latest_version_is_recognized_by_its_content`.

**Cost and limits.** Without a record, the deletion of the latest version leaves no gap in the numbers. The export then
hashes the replaced files beside an unknown one once more, and refuses if no version has their content. Doing so in the top
directory too refused the ordinary case of an edited file beside a user's own.

## Attempts

1. Hashing the replaced files in the top directory too refused an edited file beside a user's own, as stated above.
2. In the top directory, a replaced file that no version has now counts if the unknown path differs from it only in numbers, as chunks do. This was kept. Its test is
   `test_copy_without_a_record_is_not_mixed_with_another_dataset`, whose case `7` is the expected failure.

## Proof

The remainder is a directory without extended attributes, whose files equal the version's apart from an extra one. `cp -r` of another dataset's export leaves it. So does `cp -r` of
this version's export, to which the user adds a file with the same bytes. Names, contents, modes and attributes are equal, `cp` sets new times in both, and the cluster may have
deleted the other dataset. The export must keep the user's file and succeed (`test_user_files_are_removed_only_with_delete`), so it does the same for the other. A record in a file
would survive `cp -r`, but not a copy of one subdirectory or of `*`, and an export would then have a path that its version lacks. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
