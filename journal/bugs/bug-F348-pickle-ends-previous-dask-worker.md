# A pickled fsspec object ended a dask worker of release 0.1

**Found by.** The developer, with a new client and a worker of 820a07a.

**Symptom.** A task with a mapper or an `fsspec.open` file timed out, as did all later tasks. A scheduler of 820a07a raised a
deserialization error.

**Cause.** The pickle's state had objects of a class that the release lacks.

**Fix.** The pins are plain tuples in an option, which that release ignores, and the state has that release's format. A real worker of
820a07a then read the client's version through both objects. Pickles of zarr 2 arrays and xarray datasets still need the workers to be
upgraded first, as the changelog says.

**Cost.** None measured.

**Test.** `test_travelling_pins.py::test_pickled_file_system_has_the_classes_and_the_state_of_the_previous_release`.

Any tester, reviewer or developer that this file credits was a model.
