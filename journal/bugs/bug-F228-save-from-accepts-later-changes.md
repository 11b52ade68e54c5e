# `save --from` published a later run's changes

**Found.** By the operator tester. A later run replaced one result with `cp -p`, deleted another and failed. The first run's save had both changes.

**Cause.** Only a file's mtime counted, so that a copy of the results can be saved, and directories were not checked.

**Fix.** The history's later runs are consulted. A file is refused if its mtime precedes the run and its ctime is within a later one. A
directory is refused if its mtime is within a later run that has not succeeded, and no new entry explains it.

**Test.** `tests/integration/test_save_conflicts.py`: `test_later_runs_change_to_results_outside_the_mount_is_refused`.

**Cost and limits.** Nothing records what a run wrote outside `{data}`. Such a change by hand or on another machine looks like tidying or
copying the results, which must stay possible.

Revised by [F287](bug-F287-save-from-blames-unrelated-run.md).

Any tester, reviewer or developer that this file credits was a model.
