# A pool hung when its tasks had an xarray Dataset

**Found by.** The tester of the handles' fixes.

**Symptom.** After a failed read, `Pool.map` never returned.

**Cause.** xarray opens a file object while it unpickles its manager, so the error killed the worker outside a task.

**Fix.** The manager of a handle is pickled as a proxy that opens the file at its first use.

**Test.** `test_travelling_pins.py::test_pool_ends_after_a_failure_although_xarray_reads_while_it_unpickles`.

Any tester, reviewer or developer that this file credits was a model.
