# A signal handler's `TimeoutError` became absent data

**Found by.** The handles tester.

**Symptom.** zarr 2 returned fill values, and a glob 39,000 of 40,000 paths, if an alarm came during the wait for a manifest page.

**Cause.** `cat_ranges`, and fsspec's `walk`, `isdir` and `cat`, caught every `OSError`. So do zarr 2's `FSStore.__getitem__` and
`listdir`.

**Fix.** Only a path's own errors count as absent. zarr 2's two handlers cannot be changed, so inside them the error becomes a
`PinchError`, with the original as its cause.

**Test.** `test_urls.py::test_error_of_a_signal_handler_is_never_an_absent_path`, which raises in each query of the manifest in turn.

Any tester, reviewer or developer that this file credits was a model.
