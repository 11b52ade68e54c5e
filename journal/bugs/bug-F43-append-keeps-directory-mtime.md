# A directory kept its time when an append added to it

**Found.** By the user tester. A make rule that depends on the directory was up to date, and its result lacked the new
session.

**Cause.** A directory of the base kept its whole entry.

**Fix.** One that gains or loses an entry gets the time of the publish, and at least 1 ns more than it had. The source's
times were rejected, since they may precede the stale result.

**Test.** `tests/unit/test_derivation.py::test_derived_manifest_equals_a_full_build`, whose model now has these times.

**Cost and limits.** Two appends of the same source no longer have the same manifest digest. A repeated one still creates no
version, since directory times are not compared.

Any tester, reviewer or developer that this file credits was a model.
