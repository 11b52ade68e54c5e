# A result beside `{data}` vanished

Found by the user tester. `{data}_summary.csv` was written and synced, and was gone after the run.

**Cause.** The parent of the mount was a writable tmpfs in the run's namespace.

**Fix.** The parent is an ordinary directory. In the fallback namespace, the tmpfs is remounted read-only once the mount
point exists.

**Test.** `tests/integration/test_default_paths.py::test_write_beside_the_mount_lasts_or_fails`.

Any tester, reviewer or developer that this file credits was a model.
