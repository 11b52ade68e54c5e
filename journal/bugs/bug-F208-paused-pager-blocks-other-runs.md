# F208: a finished run whose summary waited for a pager blocked other runs of its version

**Found by** the tester of the mount's fixes. Rank 3, and an unreleased regression of F188's fix.

**Cause.** The launcher held the lock of the version's path until its process exited. A new run took "locked, without a server" for a short transition, and waited.

**Fix.** The launcher releases its paths before it prints the summary.

**Test.** `faults/test_scripts.py`, `paused_pager_blocks_other_runs`.

Any tester, reviewer or developer that this file credits was a model.
