# The analysis got `LC_CTYPE=C.UTF-8`

Found by the mount tester. Without `LANG`, grep dropped rows with a Latin-1 byte.

**Cause.** Python's locale coercion (PEP 538) sets the variable in the launcher, whose environment the analysis inherited.

**Fix.** The launcher takes `LC_CTYPE` from `/proc/self/environ`, which has the original. An ignored SIGCHLD is passed on
too.

**Test.** `tests/integration/test_launcher_transparency.py::test_locale_is_unchanged`.

Any tester, reviewer or developer that this file credits was a model.
