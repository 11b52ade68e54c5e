# Caddy's listings were refused

**Found.** By the transfers tester, retesting the earlier fixes. Every directory below the root was no generated listing.

**Cause.** Caddy's heading splits the path into links, which were joined with spaces.

**Fix.** A heading that spells the directory's path is a listing's. Checked against a real Caddy.

**Test.** `test_import_sources.py`: `test_listing_whose_heading_splits_the_path_into_links_is_imported`.

Any tester, reviewer or developer that this file credits was a model.
