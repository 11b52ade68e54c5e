# An HTTP directory with a query was published as every file's content

**Found.** By the transfer tester. `http://host/study/?C=M;O=A` gave the right names, each with the listing's HTML.

**Cause.** Names were appended to the whole URL, after its query.

**Fix.** A directory's URL with a query is refused, since it may filter or page the listing. A fragment is dropped.

**Test.** `tests/integration/test_import_sources.py`: `test_directory_with_a_query_is_refused` and
`test_every_linked_file_is_imported`.

Any tester, reviewer or developer that this file credits was a model.
