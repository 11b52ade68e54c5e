# `open_mfdataset(parallel=True)` read the version of another script's dask cluster

**Found by.** The second tester of the handles' fixes.

**Symptom.** A script of version 2 got the values of version 1, with status 0, on the cluster of a script of version 1. 820a07a refused.

**Cause.** The worker opened the URL's text with its owner's pin and returned a lazy Dataset. Since the fix of F78, unpickling opens
nothing, so the client sent it back without comparing its pins with its own.

**Fix.** That of F206: the computation is refused. What the worker had already read from the URL's text, such as attributes and index
coordinates, still arrived from version 1. Since the second fix of K11, the worker opens the client's version, or refuses if its own run has
pinned another.

**Test.** `test_forwarded_pickles.py::test_dask_worker_refuses_objects_of_another_version_than_its_client`, whose last case is an
object that a worker has returned, and `test_dask_clients.py::test_cluster_of_another_script_reads_the_version_of_the_client_or_refuses`.

A client that never imports `pinch` sends no pins, and so read the host's version. A scheduler in the host's process now annotates the graphs of such a
client as those of another run, so the workers refuse a name as text, as a standing worker does.

**Cost.** Such a client needs `pinch.open(NAME)` or `NAME@NUMBER`, unless it is part of the host's run (F394).

**Open.** The client has not imported `pinch`, the workers belong to another run, and the scheduler is a process of its own or has not imported `pinch`.
Expected failure: `test_dask_clients.py::test_client_reads_no_version_of_a_host_if_neither_imports_pinch`.

## Attempts

A start-up hook (`sitecustomize`, as a `.pth` file or a dask entry point would be) imported `pinch` in every interpreter of a run. The expected failure
passed. But every dask analysis then had the scheduler's checks, also one that reads only `{data}`: of two `pinch run`s of different versions that
both held `client.submit(abs, -5)`, the second was refused, which works without the hook. It also misses a client whose environment lacks Pinch.

## Proof

Without code of Pinch in the client, its messages are the same in the workers' own run and in another, and the first must be answered. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
