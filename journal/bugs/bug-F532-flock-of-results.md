# F532: `flock {results}` hung

- **Found by:** a model tester.
- **How it showed:** with `--results-directory`, the analysis waited forever.
- **Cause:** the launcher held `flock` on the directory.
- **Fix:** it holds a byte-range lock instead, which `flock` ignores. Runs, saves, adoptions and exports test that lock.
- **Cost:** None measured.
- **Test:** `tests/integration/test_results_directory.py::test_analysis_can_lock_the_directory_that_other_commands_cannot_use`
