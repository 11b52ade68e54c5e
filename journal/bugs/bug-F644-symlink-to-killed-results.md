# F644: a publish followed a symlink into a killed run's results

- **Found by:** a model that reviewed the fix.
- **How it showed:** it published 36 of 100 rows.
- **Cause:** the fix of F540 checked only the ancestors of a symlink's target for a lock file.
- **Fix:** it checks the target too.
- **Cost:** None measured.
- **Test:** `tests/integration/test_run_outcome.py::test_results_of_a_live_or_killed_run_are_published_only_by_itself_or_on_request`
