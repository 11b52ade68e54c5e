# An S3 object hid the prefix of the same name

**Found.** By the transfer tester. With the empty object `study` beside `study/...`, the version had one empty file.

**Cause.** The URL's slash was dropped, and HeadObject decided.

**Fix.** The prefix is listed too. It wins if the object is empty or the URL ends with a slash. Otherwise the URL is refused
as ambiguous.

**Test.** `tests/integration/test_import_sources.py`: `test_ambiguous_keys_are_not_misread`.

Any tester, reviewer or developer that this file credits was a model.
