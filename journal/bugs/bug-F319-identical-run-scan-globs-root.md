# F319: the scan for an identical run listed the whole machine

**Found by** the second tester of the worker's fixes. A regression of [K32](bug-K32-identical-runs.md)'s fix for globs.

**Symptom.** With `"$PINCH_DATA"/*/*/*/*/*/*/*.bin` in its script, a run's start took 30 s.

**Cause.** The text after the variable looked like an absolute pattern, and only the number of matches was bounded.

**Fix.** Only the last component is expanded, and never in `/`. A file that a script selects by a wildcard in a directory's name counts as one with a computed path.

**Test.** `integration/test_identical_runs.py::test_pattern_is_expanded_only_in_one_named_directory`.

Any tester, reviewer or developer that this file credits was a model.
