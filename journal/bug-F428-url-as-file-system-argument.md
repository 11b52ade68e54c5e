# A pickled file system that was given a URL as an argument reads the latest version

**Found by.** The second tester of the handles' fixes. The remainder of [F402](bug-F402-chained-url-pickle.md). It is open.

**Symptom.** A run of version 1 pickles `fsspec.filesystem("zip", fo=URL)`, its equivalent for tar, or a `simplecache` with `target_protocol="pinch"`. Another run reads version 2.

## Proof

fsspec pickles only the constructor's arguments. These are the caller's text, with no object of Pinch, so the loader cannot tell them from the same call in a new
script, which must read the latest version.

**Test.** Expected failure: the last case of `test_indirect_readers.py::test_pickle_of_a_chained_url_keeps_the_version`.
