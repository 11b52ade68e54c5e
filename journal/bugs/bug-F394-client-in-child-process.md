# A dask client in a child process of the cluster's own run was refused

**Found by.** The tester of the handles' fixes. A regression from the fix of F205.

**Symptom.** A script owned a `LocalCluster`. Its subprocess, which had not imported `pinch`, submitted a URL as text and got `UsageError`.

**Cause.** The scheduler took every such client in another process for another run.

**Fix.** `client/dask_peers.py` finds the process at the other end of the client's TCP connection. If that is a worker of the script, or has inherited
the run's `PINCH_AGENT`, the scheduler annotates its graphs with the run's pins. Any other client is refused as before.

**Cost.** One scan of the machine's sockets for each such client.

**Test.** `test_dask_clients.py::test_subprocess_of_the_host_reads_its_version_without_importing_pinch`.

Any tester, reviewer or developer that this file credits was a model.
