# `save` removed a path that the run had renamed back

**Found.** By the mount, transfer and user testers. After `mv sub-01 held; mv held sub-01`, the saved version lacked the
subject, with status 0.

**Cause.** The state had one record that hides the path and one that restores it. `save` applied the first and took the
second for no change.

**Fix.** Into the run's own dataset, any record with a source is refused unless its path is excluded. Subtracting the two
records was rejected: it is wrong for a directory that was changed under its other name.

**Test.** `tests/integration/test_save.py`: `test_change_that_a_save_cannot_represent_is_refused_unless_excluded`.

**Cost and limits.** Such a run is saved only with `--exclude` of that path, and so is one that has changed the mode or time
of a file of the version.

Any tester, reviewer or developer that this file credits was a model.
