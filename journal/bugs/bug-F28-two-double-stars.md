# An exclusion with two `**/` missed files

**Found.** By the transfer tester. With `--exclude '**/private/**/*.csv'`, `publish` published `sub-01/private/names.csv`,
and `export --delete` deleted it.

**Cause.** A pattern had two spellings: with every `**/`, and with none.

**Fix.** One regular expression, in which each `**/` is optional.

**Test.** `tests/unit/test_exclusions.py::test_generated_patterns_match_as_the_documented_table_says` compares 400 generated
patterns with a recursive model.

Any tester, reviewer or developer that this file credits was a model.
