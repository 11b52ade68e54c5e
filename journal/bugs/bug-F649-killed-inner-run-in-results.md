# F649: a killed inner run left a partial file in the enclosing `{results}`

- **Found by:** a model that reviewed the fix.
- **How it showed:** the enclosing task succeeded with 36 of 100 rows.
- **Cause:** the fix of F522 covered only a shared output directory.
- **Fix:** an inner run connects to each run above it, and its loss counts if that run has any output.
- **Cost:** an inner run that `--kill-background` ends gives 74 too.
- **Test:** `tests/integration/test_run_outcome.py::test_killed_inner_run_that_writes_to_the_enclosing_results`
