# K15: the agent's private memory grew through a long run, and the mount's pages were outside the budget

**Found by** the benchmark of a worker of the real size.

**Reproduced** with two passes over 47 GiB, by two threads through the mount, with 160 MiB of memory and 2,560 MiB of disk. The agent's private memory rose from 43 to 61 MiB in the
first pass, peaked at 81 MiB in the second, and ended at 76. The mount server stayed at 18 MiB, and the prediction process at 26 to 34. With a fifth of the budget and 23 GiB of reads,
the agent stayed at 32 to 33 MiB once the disk tier was full.

**Cause.** No leak showed. The tables fill with the disk tier, and a second pass adds plans, predicted uses and ARC's ghosts. Beyond the agent's own 20 MiB or so, they took 61 MiB, where the budget counted 43.
The mount server also kept manifest pages of its own, up to 1/64 of the memory tier for each dataset.

**Fix.** The memory tier leaves 512 more bytes for each disk slot, which is 20 MiB in that run. The mount server keeps only its 16 decoded pages, and asks the agent for others.

**Measured afterwards**, at be68c76: 35 minutes in a 256 MiB cgroup with the default budget of 1,088 MiB, on a busy machine. One thread scanned a version of 19.5 GiB in 2,000 files four times through the mount,
while another read random blocks of shuffled files. They read 106.9 GiB with the right checksums, and 118 GiB were transferred. The status was 0, without an OOM kill. The peaks of samples every 5 s, in MiB:

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The agent's private memory | 42.3 | 45.1 | 48.5 | 48.9 | 51.4 | 51.4 | 50.2 |
| The cgroup's anonymous and shared memory | 111 | 114 | 118 | 118 | 121 | 121 | 119 |
| Both tiers' allocated bytes | 1,041 | 1,040 | 1,040 | 1,040 | 1,040 | 1,040 | 1,040 |

The agent stopped growing after 25 minutes. Beyond its own 20 MiB or so it had 31, which with the tiers is 1,072 MiB of the budget's 1,088. The launcher stayed at 13 MiB, the mount server at 19 and the
prediction process at 24 to 25. The agent kept at most 40 descriptors and 6 threads throughout.

**Test.** `unit/test_scheduler.py::test_budget_has_room_for_the_private_memory_of_a_long_run` holds the measured figure. `integration/test_mount_server.py::test_mount_keeps_only_its_decoded_manifest_pages`
fails if the mount keeps other pages.

**Cost.** With the default disk tier, the memory tier has a sixth fewer blocks. A page that the mount decodes again costs a round trip to the agent, which was not measured.

Any tester, reviewer or developer that this file credits was a model.
