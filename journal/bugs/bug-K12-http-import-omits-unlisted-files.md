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

## Proof

The transfers tester found that Debian's Apache also hides `a~`, `a#`, `CVS` and the like. A server's responses
are the same with and without a hidden file, except at that file's own URL, and the names cannot be enumerated. The expected
failure is `test_file_that_the_listing_hides_is_imported`.

No fix is left to try.

## Attempts

Refusing an `index.html` of links alone was tried and undone. It can be detected, since that name returns the same body. But it is the only
listing that a static host has, the releases import it, and the tester's script for F32 serves its links that way, so the refusal broke
that script. A complete page and one that omits a file get the same responses, except at that file's name. The expected failure is
`test_index_file_of_links_does_not_hide_a_file`.

Any tester, reviewer or developer that this file credits was a model.
