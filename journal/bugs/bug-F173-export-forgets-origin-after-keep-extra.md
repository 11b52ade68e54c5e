# `--keep-extra` made another dataset's files the user's

**Found.** By the transfers tester, retesting the earlier fixes. A later export without the option left such a chunk in an
array.

**Cause.** The option returned before the kept paths' origin was checked, so the record claimed a complete history.

**Fix.** The origin is checked and recorded. Later exports need a choice while such paths exist.

**Test.** `test_export_versions.py`: `test_keep_extra_does_not_make_another_datasets_files_the_users`.

Any tester, reviewer or developer that this file credits was a model.
