# zarr 2 listed a linked group as a key

**Found by.** The clients tester.

**Symptom.** Through a URL, `zarr.copy_store` raised `KeyError` for a symlink to a directory, and `len(store)` counted it.

**Cause.** For a local path, zarr 2 lists keys with `os.walk`, which omits such a link. fsspec's `find` returns it.

**Fix.** `find` omits it when zarr 2 iterates over a mapper. The copy then lacks the linked group, as the local one does.

**Cost.** One more lookup for each symlink.

**Test.** `test_urls.py::test_zarr_2_lists_the_keys_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
