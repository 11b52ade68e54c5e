# An export kept a deleted version's new directory

**Found.** By the tester of the transfers' fixes. A chunk of version 2 stayed in a copy of version 1, with status 0.

**Cause.** The records of a directory that the version lacks, and those below it, were not read.

**Fix.** A record of a deleted version of that path refuses the export. Another dataset's copy in a subdirectory is kept.

**Test.** `tests/integration/test_export_versions.py`: `test_new_directory_of_a_deleted_version_is_not_kept`.

**Cost and limits.** The user's own directories in a copy are walked.

Any tester, reviewer or developer that this file credits was a model.
