# A pickled file system that was given a URL as an argument read the latest version

**Found by** the second tester of the handles' fixes. A run of version 1 pickled `fsspec.filesystem("zip", fo=URL)`, its equivalent for tar, or a `simplecache` with `target_protocol="pinch"`. Another run read version 2.

**Cause.** fsspec pickles only the constructor's arguments, which are the caller's text. That was once taken for a proof that no fix exists, but the process that pickles has Pinch loaded and knows the version.

**Fix.** `client/outer_filesystems.py` wraps fsspec's `__reduce__` and `to_dict`. For an archive, a cache, a directory or a reference file system that reads through Pinch, it adds the run's pins to the inner options.

**Test.** `tests/libraries/test_indirect_readers.py::test_serialized_filesystem_keeps_the_version`, `test_pickle_of_a_chained_url_keeps_the_version` and `test_serialization_of_unrelated_filesystems_is_unchanged`.

**Cost and limits.** As for a chained URL, a run of another version gets `UsageError` from such a pickle. Each pickle of a reference file system scans its references. One whose templates name several protocols is serialized with its inner
file systems, since fsspec gives `remote_options` to all of them.

**Open.** References in Parquet files are pinned only if the run has opened their dataset. The expected failure is `test_pickle_of_unread_parquet_references_resolves_their_dataset`.

## Attempts

Both were run with pytest on variants of that test, with 10,000 references in each local Parquet file.

| Built | Result |
| --- | --- |
| A pickle resolves the dataset of the first reference | It is right for references to one dataset, and took 16 ms with 1,000 files. It failed for two: the second dataset was read at its later version |
| A pickle resolves the distinct paths of every file (9 lines) | It works, also for two datasets. Each pickle fetched all 1,000 files, and took 1.3 s |

The second was not landed. It fetches all of a store that is lazy because of its size, and may be remote, so it needs a cache and a rule for unreadable files.
It also used pyarrow, whereas fsspec reads such references with fastparquet by default, which the tests do not have.

Any tester, reviewer or developer that this file credits was a model.
