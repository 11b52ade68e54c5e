# K15: the agent's private memory grew through a long run, and the mount's pages were outside the budget

**Found by** the benchmark of a worker of the real size.

**Reproduced** with two passes over 47 GiB, by two threads through the mount, with 160 MiB of memory and 2,560 MiB of disk. The agent's private memory rose from 43 to 61 MiB in the
first pass, peaked at 81 MiB in the second, and ended at 76. The mount server stayed at 18 MiB, and the prediction process at 26 to 34. With a fifth of the budget and 23 GiB of reads,
the agent stayed at 32 to 33 MiB once the disk tier was full.

**Cause.** No leak showed. The tables fill with the disk tier, and a second pass adds plans, predicted uses and ARC's ghosts. Beyond the agent's own 20 MiB or so, they took 61 MiB, where the budget counted 43.
The mount server also kept manifest pages of its own, up to 1/64 of the memory tier for each dataset.

**Fix.** The memory tier leaves 512 more bytes for each disk slot, which is 20 MiB in that run. The mount server keeps only its 16 decoded pages, and asks the agent for others.
The long run was not repeated afterwards.

**Test.** `unit/test_scheduler.py::test_budget_has_room_for_the_private_memory_of_a_long_run` holds the measured figure. `integration/test_mount_server.py::test_mount_keeps_only_its_decoded_manifest_pages`
fails if the mount keeps other pages.

**Cost.** With the default disk tier, the memory tier has a sixth fewer blocks. A page that the mount decodes again costs a round trip to the agent, which was not measured.
