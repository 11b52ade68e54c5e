# `export --overwrite` was refused while one failure domain was down

**Found.** By the tester of the transfers' fixes. It also waited for `--timeout` if one node was paused. Both were regressions from F234.

**Cause.** It verified every replica, and took any two unchecked nodes for a possible loss.

**Fix.** `find_unconfirmed_chunks` needs one valid replica of each chunk, and cancels the other requests once it has them.

**Test.** `tests/faults/test_export_faults.py`.

**Cost and limits.** The references of the replaced files' chunks are held in memory.

Any tester, reviewer or developer that this file credits was a model.
