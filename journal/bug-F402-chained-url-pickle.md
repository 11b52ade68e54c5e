# The pickle of a chained URL read the latest version

**Found by.** The tester of the handles' fixes. It is partly fixed.

**Symptom.** A run of version 1 pickled `fsspec.open("zip://v.txt::pinch://study/data.zip")`. Another process read version 2 from it. So it did from a reference file system.

**Cause.** The outer file system pickles the inner one's path and options, and never the instance.

**Fix.** The options that fsspec derives from a URL include `PendingPins`, which pickles as the run's pins.

**Cost.** Loading such a pickle of an archive raises `UsageError` in a run of another version, since fsspec opens the archive at once.

## Proof

Open: a reference file system, as kerchunk makes. fsspec derives no options from its references, so its pickle has only the caller's text and no object of
Pinch. The loader cannot tell it from the same arguments in a new script, which must read the latest version. No fix is left to try.

**Test.** `test_indirect_readers.py::test_pickle_of_a_chained_url_keeps_the_version`. Its case with references is an expected failure.
