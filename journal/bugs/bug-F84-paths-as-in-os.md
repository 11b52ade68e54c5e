# `stat` and `exists` differed from those of `os`

**Found by.** The handles tester.

**Symptom.** `absent/../file`, `file/` and `../file` existed, `link/` was not followed, and `st_mtime` differed in its last digit.

**Cause.** Paths were resolved like `realpath`, which needs no component to exist. The time was divided as one number.

**Fix.** `client/paths.py` resolves as Linux does, and the time is rounded as CPython does.

**Test.** `test_urls.py::test_dataset_resolves_paths_as_os_does`, for all paths of up to three components.

Any tester, reviewer or developer that this file credits was a model.
