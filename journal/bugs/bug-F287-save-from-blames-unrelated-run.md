# `save --from` blamed an unrelated run

**Found.** By the tester of the transfers' fixes. After `chmod -R` or `cp -a` of the results while any run was active, a file with an old mtime was refused.
It was a regression from F228.

**Cause.** A ctime within a later run counted as that run's copy.

**Fix.** It does not count if a file that the saved run wrote has a ctime within that later run too.

**Test.** `tests/integration/test_save_conflicts.py`: `test_results_are_tidied_during_an_unrelated_run`.

**Cost and limits.** Still open, with an expected failure in that test: a deletion by the user during a later run that fails is refused. So is `chmod -R` or `cp -a` during such a run if a result
has an old mtime ([F313](bug-F313-save-from-accepts-copy-after-chmod.md)).

## Proof

`rm results/scratch` by the user during a failed run, and the same command in that run, leave equal files, times and histories: the case `rm b; exit 3` of
`test_later_runs_change_to_results_outside_the_mount_is_refused` is this test's twin. Accepting both publishes a result from which a failed run has deleted a file, and refusing
both loses nothing. Linux does not record who has removed a name, and F313 lists why a run's writes outside `{data}` cannot be observed. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
