# F461: the rerun of a killed publish undid an append if its commit was not recorded

**Found by** a review of the known leads. A full or `--base NAME@1` publish of 820a07a was killed after its commit, an append followed, and the new release's rerun published again, without the append.
With the new release on both sides, it took a lost digest cache. A regression of F129's fix.

**Cause.** A rerun recognizes its version only by the commit attempts in the digest cache, and took their absence to mean that there were none.

**Fix.** The cache also records that it has followed a registration from its start. Without that entry, a version since the registration that is not the latest, and has the same tree or
the same pinned base, may be either the command's own or the target of a rollback. The rerun is refused, and names it. That ends the registration, so one more run publishes.

**Test.** `tests/integration/test_publish_reruns.py`. The refusal was also seen after a publish of 820a07a that was killed before it ended its registration.

**Cost.** Two more writes to the cache. Such a rerun exits with 2, where 820a07a printed its version.

Any tester, reviewer or developer that this file credits was a model.
