# A name pattern matched across directories

**Found.** By the transfer tester. `--exclude '*pilot*.nwb'` left out `pilot_and_main/sub-01.nwb`, and `verify` with the same
value permitted deleting it.

**Cause.** A name was also tried as a path from the source directory, where `*` matches slashes.

**Fix.** A name with a wildcard is matched against names only. `?` and `[!a]` had the same flaw in paths, and no longer match
a slash.

**Test.** `tests/unit/test_exclusions.py::test_generated_patterns_match_as_the_documented_table_says` compares 400 generated
patterns with a recursive model.

**Cost and limits.** A command that relied on the flaw now publishes those files.

Any tester, reviewer or developer that this file credits was a model.
