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

## `pinch doctor`, `pinch plan` and `pinch agent serve`

**Cause.** They used the disk in their own process. A thread does not suffice for a command, since a process cannot be reaped while one of its threads is blocked on the disk.

**Fix.** `is_disk_hung` makes the probe in a process that is no child and has none of the command's pipes. After 10 s, `doctor` warns, `plan` estimates a run without a disk tier, and
the shared agent serves without a disk cache. A refusal would end a batch script whose healthy network disk is merely slow. A private mount point, as in `doctor`'s check of FUSE,
skips a hung `TMPDIR` in the same way.

**Cost.** Two forks for each probe. The probe stays blocked until the disk responds. The reservation of an explicit budget still has no timeout, for the reason above, so a hang
that begins between the probe and the reservation's end is waited for.

**Tests.** In `integration/test_scratch_faults.py`: `test_doctor_ends_while_the_scratch_disk_hangs`, `test_plan_ends_while_the_scratch_disk_hangs` and
`test_shared_agent_starts_while_its_scratch_disk_hangs`.

**Closed.** No budget is reserved any more, and the file is created within the timeout ([cache-design.md](../cache-design.md)). The test is `test_run_starts_if_its_scratch_disk_hangs_after_a_first_file`.

## Attempts

**This one works, but was too large to adopt without a retest.** A thread reserved 64 MiB at a time. If a step took over 10 s, the agent printed a notice and ran without a disk tier.
With the disk frozen throughout, the run exited with 0 after about 25 s: 10 s for the step, and 15 s for the agent's exit, which the blocked thread delays.
`pytest --runxfail tests/integration/test_scratch_faults.py -k during_the_reservation` passed once the test waited 60 s instead of 15 s.

It took about 25 lines on the path of every run with an explicit budget, and was incomplete. `ScratchFile.try_extend` reserves too, and `pinch agent serve` needs a process instead of a thread,
as for its probe. The file's creation would still have no timeout. A disk without `fallocate` was not tried.

Any tester, reviewer or developer that this file credits was a model.
