# K22: collecting the tests failed in a new environment

**Found by** `.ci/run` on a fresh clone: "pickle data was truncated".

**Cause.** pynwb's first import writes its type map to the user's cache directory, in place. Another of pytest's workers, or
one of the two other environments that CI tests at the same time, read it half written. The product is not involved.

**Fix.** `tests/conftest.py` sets `PYNWB_NO_CACHE_DIR=1`, so that no test process or child reads or writes that file. An import takes about 1 s longer.

**Test.** `unit/test_test_environment.py` puts a truncated pickle in the cache and imports pynwb.

Any tester, reviewer or developer that this file credits was a model.
