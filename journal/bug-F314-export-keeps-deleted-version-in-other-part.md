# A partial export keeps a deleted version's files in another part of the copy

**Found.** By the second tester of the transfers' fixes. A chunk that only a deleted version had stays, with status 0, if it is in an excluded
directory, or if a partial export put it below another part of the copy. The first case shows at 820a07a too.

**Cause.** `_list_extra_paths` returns nothing for an excluded root, and only the records at or above each path outside the export are read.

**Fix left to try.** Open: it was found too late for a change that adds refusals to be tested. List the extra paths of an excluded directory that the
version has, which also refuses the user's own files there. Pass the outer directories that the version has to `find_deleted_exports`, and refuse the
results that it lacks, which makes each partial export walk the whole copy.

**Test.** `tests/integration/test_export_versions.py`: `test_file_of_a_deleted_version_in_another_part_is_refused`, an expected failure.

**Cost and limits.** Both exports are refused while that version exists.
