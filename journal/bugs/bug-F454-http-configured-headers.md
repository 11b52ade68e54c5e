# F454: an HTTP import dropped the headers of fsspec's configuration

**Found by** the operator tester. A server that needs a token answered 401. Also at 820a07a.

**Cause.** The import replaced `headers` and `client_kwargs`.

**Fix.** It merges them.

**Test.** `tests/integration/test_import_sources.py::test_configured_headers_are_sent`.

Any tester, reviewer or developer that this file credits was a model.
