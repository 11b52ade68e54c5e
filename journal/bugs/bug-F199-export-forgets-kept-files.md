# An export took a deleted version's kept files for the user's

**Found.** By the second tester of the transfers, retesting the fixes. After `export --keep-extra` had kept a chunk of
version 1 and that version was deleted, a plain export left the chunk in the array, with status 0.

**Cause.** The record named only the exported version, so the history looked complete.

**Fix.** If files of other versions are kept, the record also has the highest version number and the version count. Once one
of these versions is deleted, unknown paths need `--delete` or `--keep-extra`. That includes the deletion of a version whose
files were not kept: a list of numbers might not fit an extended attribute. Earlier releases ignore the field, and their
records lack it.

**Test.** `test_export_versions.py`: `test_kept_file_of_a_version_that_is_deleted_later_needs_a_choice`.

Any tester, reviewer or developer that this file credits was a model.
