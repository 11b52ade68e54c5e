# F254: an output directory of 170,000 files could not be mounted again in 256 MiB

**Found by** the tester of the clients. The mount server was killed for memory. Also at 820a07a.

**Cause.** The restore kept each file's status in a list while it created the nodes: 1,290 bytes for each file at the peak.

**Fix.** It sorts the paths alone, and reads each status as it goes.

**Test.** `integration/test_mount_server.py::test_continuing_a_large_output_takes_the_documented_memory`.

**Cost.** A second `lstat` for each file.

Any tester, reviewer or developer that this file credits was a model.
