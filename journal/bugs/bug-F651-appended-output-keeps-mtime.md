# F651: an appended output directory kept a directory's old mtime

**Found by** the reviewer of F539's fix.

**Cause.** An append renewed only the directories that gain or lose a name.

**Fix.** It also renews those whose time the output directory's runs have changed.

**Test.** `tests/integration/test_save_metadata.py::test_appended_output_directory_renews_the_directories_that_its_run_has_changed`.

Any tester, reviewer or developer that this file credits was a model.
