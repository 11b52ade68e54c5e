# A `.shtml` file of links was taken for a directory

**Found.** By the transfers tester, retesting the earlier fixes. The import was refused.

**Cause.** Any page of links alone counted as a listing, unless it was named `.html`.

**Fix.** Such a page is a file if it has an HTML suffix, or has a time while its URL with a slash is absent.

**Test.** `test_import_sources.py`: `test_page_of_links_is_a_file`.

Any tester, reviewer or developer that this file credits was a model.
