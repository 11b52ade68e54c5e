# F96: the documents cited checks and figures of other builds

**Found by** comparing the documents at 820a07a with the journal.

**Symptom.** docs/benchmarks.md cited the clean fifth [promise check](../earlier-promise-checks.md), although the sixth had 8 violations. It also gave
7b561e3 for the builds without `fsync`, which were of 77abba8. docs/runbooks.md cited an upgrade check with no recorded result. The README's
figures named no build, and left out the later study start, which went worse.

**Cause.** Claims had no commit, so nothing showed when they became old.

**Fix.** docs/benchmarks.md lists each check that it cites with its commit and violations, and the runbook links to it. Every measured table
names a commit. Where the measured build was not written down, that is the commit that recorded the figure (`git log -S`). No benchmark was repeated.

Besides those in the promise check, there was an upgrade check on 6c9c432: `python -m checker upgrade --seconds 60 --readers 2 --publishers 2 --recording-mib 4 --storage-nodes 4`, with
`--clients tags tokens appends deletions` from 820a07a and `--clients tags tokens` from 585ef15. Each ran once, with no violation.

Costs of fixes were timed for [an append](bug-K1-append-inherits-damage.md), [a run that writes](bug-F51-output-not-synced.md),
[reads through a writable descriptor](bug-F54-mapping-overwrites-write.md) and [a first run over many files](bug-F88-manifest-page-storm.md).

**Test.** None: no test can tell that a figure is old.

Any tester, reviewer or developer that this file credits was a model.
