# F581: an installation selected s3fs 0.4.2

**Found by** a model that installed the extra `libraries` without constraints. Imports and exports failed.

**Cause.** Only that release accepts every boto3, and the extra had no bound.

**Fix.** The extra needs s3fs 2024.12. Imports and exports refuse an older one, and name the command that upgrades it. With the bound, uv selects 2024.12.0 for the lowest versions and 2027.1.0 for the newest.

**Test.** `tests/integration/test_bucket_export.py::test_old_s3fs_is_refused_with_the_remedy`.

Any tester, reviewer or developer that this file credits was a model.
