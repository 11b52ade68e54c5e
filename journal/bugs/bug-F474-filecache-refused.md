# F474: `filecache` with `compression` was refused as `blockcache::`

**Found by** the tester of the handles' fixes. It took a `cache_type` in the open. A regression from [F439](bug-F439-blockcache-error.md).

**Cause.** The block cache was recognized by its module, which has the whole-file caches too.

**Fix.** It is recognized by its method's qualified name.

**Test.** `tests/libraries/test_outer_filesystems.py::test_whole_file_cache_accepts_a_cache_type`.

Any tester, reviewer or developer that this file credits was a model.
