# Two saves replaced one part of a table under different names

**Found.** By the last tester of the transfers. Two runs of one version each deleted a Parquet part. One wrote
`part-0.parquet`, the other a random name, and the table had both results. 820a07a did the same.

**Cause.** Deleting a path that is already gone was no conflict, and [the fix of F203](bug-F203-save-doubles-replaced-partitions.md)
knew only parts with random names.

**Fix.** `save_conflicts.py` compares the run's version with the base, for any format. If both sides have removed one path, and
each has added other files to its directory or to new directories in it, the save is refused, also with `--overwrite`. This replaces
the rule of F203.

Refusing any change to a directory from which the run has removed something was rejected: tasks that each rewrite their own file
in one directory must all succeed.

**Test.** `tests/integration/test_save_conflicts.py`: `test_file_is_replaced_by_only_one_of_two_runs` and the three after it.

**Cost and limits.** One more comparison of manifests for a save with deletions. Tasks that delete one common file and write their
results beside it must exclude that file, as the message says. Files that a run adds to another existing directory are not taken for
a replacement.

Revised by [F285](bug-F285-continued-save-conflicts-with-itself.md) and [F286](bug-F286-tasks-that-remove-one-file.md).

Any tester, reviewer or developer that this file credits was a model.
