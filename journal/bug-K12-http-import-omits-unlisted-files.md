# An HTTP import omitted what the listing omits

**Found.** It was a documented limit. Under nginx, a Zarr 2 array lacked `.zarray`. A directory with an `index.html` had only
what that page links to.

**Cause.** Any page was taken for a complete listing.

**Fix.** A page must have a listing's title and not be the stored `index.html`, or consist of links alone. Zarr's four
metadata files are requested by name. A Zarr store whose metadata the server denies is refused.

**Test.** `tests/integration/test_import_sources.py`: `test_zarr_metadata_that_the_listing_hides_is_imported` and
`test_page_whose_meaning_is_unsure_is_refused`.

**Cost and limits.** Two more requests for each directory. HTTP has no way to ask for names that a listing leaves out, so
other dot files stay undetectable: a server with such a file and one without answer every request alike, except for its name.

**Still open.** The transfers tester found that Debian's Apache also hides `a~`, `a#`, `CVS` and the like. A server's responses
are the same with and without a hidden file, except at that file's own URL, and the names cannot be enumerated. The expected
failure is `test_file_that_the_listing_hides_is_imported`.

An `index.html` or `index.htm` of links alone is now refused like any other, since the server returns the same body for that name. Go's server
redirects that name, so there `Accept-Ranges` marks the stored file. The tests are `test_index_file_of_links_does_not_hide_a_file` and
`test_index_file_behind_a_redirect_is_refused`. An index file of links under another name is one more name that cannot be enumerated.
