# F723: `--files-from` imports the results of a failed run

**Found by** a model. The fix of F624 misses it.

**Cause.** Only the listed paths are searched for a run's record.

**Open.** A search of each listed directory costs two requests, which was not tried. The expected failure is `tests/integration/test_import_archives.py::test_listed_results_of_a_failed_run_are_not_imported`.
