# A dask task's program that got `os.environ` explicitly read the latest version

**Found by.** The tester of the handles' fixes. A variant of F268.

**Symptom.** A client of version 1 had a task call `os.posix_spawn`, `os.spawnve` or pexpect with an environment. The program read version 2.

**Cause.** Only `Popen` and `os.system` were wrapped, and `os.environ` lacks `PINCH_DASK_TASK_PINS`.

**Fix.** A worker also wraps `os.execve`, `os.posix_spawn` and `os.posix_spawnp`.

**Cost.** That of F268.

**Test.** `test_dask_clients.py::test_program_with_an_explicit_environment_reads_the_version_of_the_client`.

Any tester, reviewer or developer that this file credits was a model.
