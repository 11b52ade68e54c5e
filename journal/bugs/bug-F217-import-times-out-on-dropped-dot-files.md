# An HTTP import timed out if the server dropped requests for dot files

**Found.** By the last tester of the transfers, with nginx's `return 444`. It was a regression from the fix of
[K12](bug-K12-http-import-omits-unlisted-files.md), which asks for `.zarray` and `.zgroup` in each directory.

**Cause.** A closed connection was retried as an outage.

**Fix.** A dropped name counts as forbidden, as does status 500, 502 or 520 from a proxy. That needs three drops, each followed by
the drop of a name that cannot exist and by a served listing. So an outage or a transient failure hides no metadata, and a directory
that looks like a Zarr store is still refused.

**Test.** `tests/integration/test_import_sources.py`: `test_server_that_drops_requests_for_dot_files` and the two after it.

**Cost and limits.** About 18 more requests for each directory of such a server. One that stalls those requests instead still times out.

Any tester, reviewer or developer that this file credits was a model.
