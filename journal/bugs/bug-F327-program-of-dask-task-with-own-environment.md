# A dask task's program with a copied environment read the latest version

**Found by.** The second tester of the handles' fixes.

**Symptom.** A task copied `os.environ`, read version 1, and passed the copy as `env=`. The program read version 2.

**Cause.** The worker's first read sets `PINCH_AGENT`. The wrapper of `Popen` took the copy's lack of it for the choice of another run, and
looked for the client's pins in `os.environ` instead of `env`.

**Fix.** The worker's initial address, or its absence, also counts as the worker's. The pins are compared with those of `env`.

**Cost.** On a worker that started without `PINCH_AGENT`, omitting it from `env` does not leave the client's run. `env -u PINCH_AGENT -u PINCH_PINS` does.

**Test.** `test_dask_clients.py::test_program_with_an_earlier_copy_of_the_environment_reads_the_version_of_the_client`.

Any tester, reviewer or developer that this file credits was a model.
