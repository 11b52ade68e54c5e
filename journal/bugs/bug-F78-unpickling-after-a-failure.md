# Pools hung after a failure

**Found by.** The handles tester.

**Symptom.** `Pool.map` and `distributed.wait` never returned once a read had failed, if the tasks had handles as arguments.

**Cause.** Unpickling opened the version and raised the run's failure, outside the worker's error handling.

**Fix.** An unpickled handle opens its version at its first use. So a dask scheduler no longer pins a version either. zarr 2 reads
metadata in `__setstate__`, so its arrays and groups on Pinch get a reducer that defers that error too.

**Test.** `test_travelling_pins.py::test_pool_ends_after_a_failure_*`.

Any tester, reviewer or developer that this file credits was a model.
