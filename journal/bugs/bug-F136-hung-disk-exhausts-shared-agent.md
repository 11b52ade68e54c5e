# F136: a hung scratch disk used up the shared agent's runs

**Found by** the tester of the worker, with `fsfreeze`: after `--max-runs` runs had ended, every run got status 75.

**Cause.** A process cannot exit while a thread is blocked on the disk, and the supervisor freed a share only at the exit.

**Fix.** An agent closes its connections before it exits, and the supervisor waits at most 5 s for the exit. While such a process remains, new runs do not use the disk cache,
so no more of them accumulate. Its late write is harmless, since every load is verified.

**Test.** `integration/test_scratch_faults.py::test_runs_of_a_shared_agent_return_their_shares_while_its_disk_hangs`, and the script `worker_hung_scratch_disk_exhausts_shared_agent`.

Any tester, reviewer or developer that this file credits was a model.
