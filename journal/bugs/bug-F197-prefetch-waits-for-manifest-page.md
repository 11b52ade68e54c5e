# `Dataset.prefetch` waits for a manifest page

**Found.** By reading the code. A test then confirmed it: with the page on no node, the call waited for the stall timeout, raised,
and failed the run. It is documented to return at once.

**Cause.** `Dataset._create_extent` resolves each path in the calling thread, which fetches the path's manifest pages.

**Fix.** If a page is missing in the calling process, the hint carries the path, and the agent resolves it as the prediction reaches it.
No reader awaits that page, so its loss fails no run.

**Cost.** The readers' protocol has a new message, `PathHint`. With an agent of an earlier release, the call still waits. A path that is no
file raises only if its page has been read, and is otherwise ignored.

**Test.** `test_prefetch.py`.
