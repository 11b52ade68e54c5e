# A dask worker on which `import pinch` failed died at any task

**Found by.** A review of the dask hooks, as a lead. It was a regression.

**Symptom.** With a broken installation on the worker, a client that had opened a dataset got no result for `client.submit(abs, -5)`.

**Cause.** A task's annotation imports `pinch` while it is unpickled. `pydoc.locate` tolerates only an absent module, and an exception there
ends the worker.

**Fix.** The annotation executes an import that ignores any `Exception`. A task that needs Pinch gets the error from its own import.

**Cost.** None measured.

**Test.** `test_dask_clients.py::TestWorkerWithBrokenInstallation`.

Any tester, reviewer or developer that this file credits was a model.
