# `save --from` blames an unrelated run if all results have old mtimes

**Found.** By the second tester of the transfers' fixes. A run copies files with `cp -p`, and the user runs `chmod -R` while another run is active.
The save exits with 2. It is a remainder of F287, and worked at 820a07a.

**Cause.** F287's exception needs a file whose mtime is within the saved run.

**Fix.** If the run wrote no file with a new mtime, its directories are the evidence. `chmod -R` and `cp -a` give them a ctime in the later run and keep their mtime. A later run that only
overwrites the files does neither.

**Test.** `tests/integration/test_save_conflicts.py`: `test_results_with_only_old_mtimes_are_given_modes_during_an_unrelated_run`, and the loop over `a b c` in
`test_later_runs_copy_is_refused_if_it_changes_other_ctimes`.

**Cost and limits.** The remainder of [F313](bug-F313-save-from-accepts-copy-after-chmod.md) applies to such results too.

Any tester, reviewer or developer that this file credits was a model.
