# A replaced symlink appeared absent

Found by the tester of clients and connectors. A process that followed it got `ENOENT` 956 times during 2,000 replacements.

**Cause.** READLINK read the target by path, although the kernel had resolved the name before the replacement.

**Fix.** The node keeps the target.

**Test.** `tests/integration/test_output_integrity.py::test_replaced_symlink_stays_readable`.

Any tester, reviewer or developer that this file credits was a model.
