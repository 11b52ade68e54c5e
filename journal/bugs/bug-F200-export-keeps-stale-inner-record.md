# The record of a superseded inner export refused later exports

**Found.** By the second tester of the transfers, retesting the fixes. A subdirectory of version 1 was exported, then all of
version 2 above it. Once version 1 was deleted, a file that the user had added there made every export fail. The fix of F174
had caused it.

**Cause.** The inner record stayed for ever, although the outer export had settled every path there.

**Fix.** A finished export removes the records in its directories, if its own record is saved and has no unknown origin.

**Test.** `test_export_versions.py`: `test_outer_export_supersedes_the_inner_record`.

Any tester, reviewer or developer that this file credits was a model.
