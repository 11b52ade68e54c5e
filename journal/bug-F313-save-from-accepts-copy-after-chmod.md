# `save --from` accepted a later run's copy if that run changed other ctimes

**Found.** By the second tester of the transfers' fixes. A later run replaced a result with `cp -p --backup`, or with `cp -p` and `chmod -R`.
The file was saved as the first run's. F287 had reopened this case of F228.

**Cause.** One result with a ctime in the later run exempted all of that run's files.

**Fix.** Partial. All files that the saved run wrote must have a ctime in that run, as after `chmod -R` or `cp -a`. A later run that changes all their
ctimes leaves the times of F287's case, and `cp -p` over a file keeps its birth time. Left to try: record the paths that a run writes outside `{data}`.

**Test.** `tests/integration/test_save_conflicts.py`: `test_later_runs_copy_is_refused_if_it_changes_other_ctimes`. Its `chmod -R` case is an expected failure.

**Cost and limits.** A user who renames or changes the modes of only some results during another run, including one with an old mtime, is refused.
