# A nested run hid the outer run's `--with` dataset

Found by the mount tester. A glob found no files, with status 0.

**Cause.** The nested run covered the mounts' parent with a tmpfs.

**Fix.** No run covers that directory ([F48](bug-F48-path-absent-outside-run.md)).

**Test.** `tests/integration/test_default_paths.py::test_runs_inside_a_run_see_its_mounts`.

Any tester, reviewer or developer that this file credits was a model.
