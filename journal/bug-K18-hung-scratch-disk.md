# K18: a hung scratch disk made the run hang

**Found by** the stress tester, with `fsfreeze`.

**Cause.** Disk jobs had no timeout, and the run's end waited for the file's truncation and for the agent's exit.

**Fix.** A disk that completes nothing for 10 s counts as failed: spills fail, and loads are fetched from the cluster. The run's end waits for the disk and for the agent only
for a bounded time. An earlier attempt still waited for a read that had entered the kernel, since it owned its slots. Reads now go through a buffer of each thread, so they can be abandoned.

**Cost.** One more copy of each block that is loaded from disk, and up to 2 MiB of buffers.

**Tests.** `unit/test_disk_copier.py`, `integration/test_scratch_faults.py::test_run_ends_while_its_scratch_disk_hangs`, and the script `k18_hung_scratch_disk_hangs_run`.

## A disk that hangs before the start

**Found by** a reviewer: with the disk frozen first, `pinch run --stall-timeout 5` hung without a message.

**Cause.** The agent created the directory and its scratch files in the event loop, without a timeout.

**Fix.** It first creates a file there in a thread. After 10 s, it prints a notice and runs without a disk tier. An explicit `--cache-budget` keeps its total, as after a hang
during the run, so the default `--max-fetch` is unchanged. The reservation has no timeout, since a healthy disk without `fallocate` may take minutes for it.

**Cost.** One more temporary file at each start. On a frozen disk, a run of `cat` took 26 s on a busy machine, and 41 s with `TMPDIR` there beside a concurrent run.

**Test.** `integration/test_scratch_faults.py::test_run_starts_while_its_scratch_disk_hangs`.

**Open, not attempted.** `pinch doctor` still waits for a hung disk: `test_doctor_ends_while_the_scratch_disk_hangs` is an expected failure. By their code, so do `pinch plan`,
the start of `pinch agent serve`, a run whose disk hangs between the probe and the reservation, and one that needs a mount point in a hung `TMPDIR`. A thread does not suffice for a command, since a process cannot be
reaped while one of its threads is blocked on the disk. A detached process for the probe is untried.
