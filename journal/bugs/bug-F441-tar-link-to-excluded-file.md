# F441: a tar import published an excluded file through its hard link

**Found by** the operator tester. Also at 820a07a.

**Cause.** Only a local source compared hard links with the exclusions.

**Fix.** The import groups a tar file's members by their link's target, and refuses a group with both excluded and published names, unless `--allow-hard-links` is given.

**Test.** `tests/integration/test_import_archives.py::test_hard_link_to_an_excluded_member_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
