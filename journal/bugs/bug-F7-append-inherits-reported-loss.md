# An append inherited chunks that the audit had found lost

**Found.** By the core and history testers. After the 100 files that the status named were removed, it showed "919 lost chunks"
with no file, and the next append succeeded.

**Cause.** The audit cached each page's paths as cut by an earlier version's limit. The publisher took a short list for a
complete one.

**Fix.** The audit caches counts, and collects each version's paths from the damaged subtrees, so a list below the limit is
complete.

**Test.** `tests/unit/test_audit_logic.py::test_later_version_names_the_damaged_files_that_an_earlier_one_omits`.

Any tester, reviewer or developer that this file credits was a model.
