# `open_mfdataset(parallel=True)` read the version of another script's dask cluster

**Found by.** The tester of the second round of fixes.

**Symptom.** A script of version 2 got the values of version 1, with status 0, on the cluster of a script of version 1. 820a07a refused.

**Cause.** The worker opened the URL's text with its owner's pin and returned a lazy Dataset. Since the fix of F78, unpickling opens
nothing, so the client sent it back without comparing its pins with its own.

**Fix.** That of F206: the computation is refused. What the worker had already read from the URL's text, such as attributes and index
coordinates, still arrived from version 1. Since the second fix of K11, the worker opens the client's version, or refuses if its own run has
pinned another.

**Test.** `test_forwarded_pickles.py::test_dask_worker_refuses_objects_of_another_version_than_its_client`, whose last case is an
object that a worker has returned, and `test_dask_clients.py::test_cluster_of_another_script_reads_the_version_of_the_client_or_refuses`.

**Open.** A client that never imports `pinch` sends no pins (F142).
