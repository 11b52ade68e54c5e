# `save --from` blamed an unrelated run

**Found.** By the tester of the transfers' fixes. After `chmod -R` or `cp -a` of the results while any run was active, a file with an old mtime was refused.
It was a regression from F228.

**Cause.** A ctime within a later run counted as that run's copy.

**Fix.** It does not count if a file that the saved run wrote has a ctime within that later run too.

**Test.** `tests/integration/test_save_conflicts.py`: `test_results_are_tidied_during_an_unrelated_run`.

**Cost and limits.** Still open, with an expected failure: a deletion by the user during a later run that fails is refused. It leaves the same
times and history as that run's own deletion, whose acceptance would publish an incomplete result.
