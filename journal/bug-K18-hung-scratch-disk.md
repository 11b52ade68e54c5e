# K18: a hung scratch disk made the run hang

**Found by** the stress tester, with `fsfreeze`.

**Cause.** Disk jobs had no timeout, and the run's end waited for the file's truncation and for the agent's exit.

**Fix.** A disk that completes nothing for 10 s counts as failed: spills fail, and loads are fetched from the cluster. The run's end waits for the disk and for the agent only
for a bounded time. An earlier attempt still waited for a read that had entered the kernel, since it owned its slots. Reads now go through a buffer of each thread, so they can be abandoned.

**Cost.** One more copy of each block that is loaded from disk, and up to 2 MiB of buffers. A disk that has hung before the run still blocks its start.

**Tests.** `unit/test_disk_copier.py`, `integration/test_scratch_faults.py::test_run_ends_while_its_scratch_disk_hangs`, and the script `k18_hung_scratch_disk_hangs_run`.
