# F459: a file system did not equal its own pickle

**Found by** the tester of the clients. A regression against 820a07a for the file system. Zarr 3's stores and arrays were unequal there too.

**Cause.** fsspec compares a token of the constructor's arguments, to which a URL and a pickle add dataset names and pins. The token of zarr 3's asynchronous wrapper has the inner file system's address.

**Fix.** `PinchFileSystem.__eq__` compares the user's options and the pins. A pickle equals an instance without pins if the run has all of its pins. A wrapper compares its inner file system.
Ignoring the pins was rejected: a cache that is keyed by a file system would return another version's data. The tokens of dask and of fsspec's instance cache are unchanged.

**Test.** `tests/libraries/test_file_system_equality.py`.

**Cost and limits.** Comparing a pickle with an instance without pins takes a request to the agent. In a dask worker's process they are unequal, since that instance's versions depend on the task.

Any tester, reviewer or developer that this file credits was a model.
