# An HTTP import published empty files

**Found.** By the operator tester. The server answered HEAD with `Content-Length: 0`.

**Cause.** The size came from HEAD alone, and an empty file is never read.

**Fix.** A size of 0 is confirmed with GET, and every response's length or `Content-Range` must agree with the size.

**Test.** `tests/integration/test_import_sources.py`: `test_length_in_a_head_response_is_not_trusted`.

Any tester, reviewer or developer that this file credits was a model.
