# An HTTP import omitted listed files

**Found.** By the transfer and user testers. Names that start with `http` or have an apostrophe were absent, and a
subdirectory whose link had no slash became a file.

**Cause.** fsspec finds links with a regular expression and compares them as text.

**Fix.** `listing_page.py` parses the page and compares decoded names. A link without a slash is a directory if it redirects
to one or answers with a listing. A redirect to another page, a paged listing and a file that is linked only with a query are
refused.

**Test.** `tests/integration/test_import_sources.py`: `test_every_linked_file_is_imported` and
`test_page_whose_meaning_is_unsure_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
