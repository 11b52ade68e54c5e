# xarray's patterns matched hidden stores

**Found by.** The tester of the handles' fixes.

**Symptom.** `open_mfdataset` read `.sub-03.zarr` for `*.zarr` from a URL, but not from the local path.

**Cause.** For a local path xarray calls `glob.glob`, whose wildcards match no leading dot, and whose `**` is not recursive.

**Fix.** `glob` follows both rules for that caller.

**Test.** `test_urls.py::test_listings_equal_those_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
