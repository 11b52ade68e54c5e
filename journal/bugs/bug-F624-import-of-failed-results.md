# F624: an import published the results of a failed run

**Found by** the tester of the operator's tools.

**Cause.** A remote source skipped the run's record and lock file unread.

**Fix.** It reads the status from each listed record, and from those above the URL in its bucket or archive, and refuses a directory with a lock file. With `--files-from`, only the listed files and the directories above the URL are checked.

**Cost.** Two requests for each directory above an S3 URL, and two for each listed record.

**Test.** `tests/integration/test_bucket_export.py::test_results_of_a_failed_or_killed_run_are_not_imported`.

Any tester, reviewer or developer that this file credits was a model.
