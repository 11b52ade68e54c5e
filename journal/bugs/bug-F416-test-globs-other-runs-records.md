# F416: a test failed when another run ended

**Found by** the tester of the mount's fixes, as a `FileNotFoundError` under `pytest -n 3`.

**Cause.** Python 3.11's `Path.glob` raises if a directory disappears during the search, and all runs share the directory of mounts.

**Fix.** The test uses `glob.glob`, which ignores that error, with the same pattern.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_file_is_opened_under_a_temporary_path_while_its_run_syncs`.

Any tester, reviewer or developer that this file credits was a model.
