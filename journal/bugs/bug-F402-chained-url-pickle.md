# The pickle of a chained URL read the latest version

**Found by** the tester of the handles' fixes. A run of version 1 pickled `fsspec.open("zip://v.txt::pinch://study/data.zip")`. Another process read version 2 from it. So it did from a reference file system.

**Cause.** The outer file system pickles the inner one's path and options, and never the instance.

**Fix.** The options that fsspec derives from a URL include `PendingPins`, which pickles as the run's pins. [F428](bug-F428-url-as-file-system-argument.md) has the fix for references.

**Test.** `tests/libraries/test_indirect_readers.py::test_pickle_of_a_chained_url_keeps_the_version` and `test_pickle_of_unread_references_resolves_their_dataset`.

**Cost and limits.** Loading such a pickle of an archive raises `UsageError` in a run of another version, since fsspec opens the archive at once.

Any tester, reviewer or developer that this file credits was a model.
