# A run that started inside another's `{data}` hung

Found by the mount tester. Its server and analysis stayed in state D.

**Cause.** The run mounted over its working directory, so its default output directory was in its own mount.

**Fix.** The two runs have different paths ([F49](bug-F49-one-path-for-all-versions.md)). An output directory below the mount
is also refused for default paths.

**Test.** `tests/integration/test_default_paths.py::test_runs_inside_a_run_see_its_mounts`.

Any tester, reviewer or developer that this file credits was a model.
