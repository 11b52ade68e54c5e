# `save --from` blames an unrelated run if all results have old mtimes

**Found.** By the second tester of the transfers' fixes. A run copies files with `cp -p`, and the user runs `chmod -R` while another run is active.
The save exits with 2. It is a remainder of F287, and worked at 820a07a.

**Cause.** F287's exception needs a file whose mtime is within the saved run.

**Attempt.** Open. Birth times were tried as evidence, but `cp -p` over an existing file keeps its inode and birth time. These results therefore have the
times of results that a later run has overwritten, which must be refused (F228). Left to try: record the paths that a run writes outside `{data}`.

**Test.** `tests/integration/test_save_conflicts.py`: `test_results_with_only_old_mtimes_are_given_modes_during_an_unrelated_run`, an expected failure.

**Cost and limits.** `pinch publish --base` adds the results, without the run's provenance.
