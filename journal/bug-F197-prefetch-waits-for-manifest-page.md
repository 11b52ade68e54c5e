# `Dataset.prefetch` waits for a manifest page

**Found.** By reading the code. A test then confirmed it: with the page on no node, the call waited for the stall timeout, raised,
and failed the run. It is documented to return at once.

**Cause.** `Dataset._create_extent` resolves each path in the calling thread, which fetches the path's manifest pages.

**Open.** No fix was tried.

**Expected failure.** `tests/faults/test_known_issues.py::test_prefetch_does_not_wait_for_a_manifest_page`.
