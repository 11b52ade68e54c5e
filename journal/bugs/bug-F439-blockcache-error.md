# F439: `blockcache::` failed with an `AttributeError`

**Found by** a developer, from a tester's lead. Also at 820a07a.

**Cause.** fsspec's block cache needs the internals of its own file class. The manual lists it as unsupported.

**Fix.** The open raises `UsageError`, which names the remedy.

**Test.** `tests/libraries/test_indirect_readers.py::test_blockcache_is_refused_by_name`.

Any tester, reviewer or developer that this file credits was a model.
