# K16: two passes over 47 GiB did not end

**Found by** the benchmark of a worker of the real size, which had 225 s for publishing, a small run and these passes.

## Attempts

**Not reproduced as a hang.** Two passes over 47 GiB, by two threads through the mount, ended after 704 s with equal checksums for all 480 files read, and transferred 95.25 GiB to read 93.75.
Every twentieth of the run took 27 to 46 s, on a machine whose load was three times its cores. The budget was the default for a 640 MiB worker, since the disk had no room for that of 16 GB.

At the 511 to 1,006 MB/s that the benchmark itself measured, the passes alone take 100 to 198 s, so its limit was probably too short. Nothing was changed. [K15](bug-K15-private-memory.md) has that run's memory.

A second attempt used the default budget of a 16 GB worker, with the disk tier cut to 2 GiB by `ulimit -f`, on three busy cores. Two threads read 47 GiB twice in 161 s with the right checksums,
and transferred 93.86 GiB to read 93.75. Each tenth of a pass took 6 to 11 s. There is no fault to fix.

## The other leads on workers

A limit on processes was a fault: see [F90](bug-F90-process-limits.md) and [F260](bug-F260-traceback-near-process-limit.md).

Two related leads passed in 256 MiB without a kill: twenty `--with` datasets, all read, and 240 threads under a 16 MiB budget, which added 4 MiB to the agent by their end.

The two other leads showed no fault either. With a 4 MiB budget and `--stall-timeout 1`, reads of 240 threads waited up to 6 s for slots, and all were right: the timeout applies only while
nothing arrives. A shared agent of 100 MiB served 48 runs, eight at a time with eight threads each, through mounts and handles, without a failure or a wrong byte.

Any tester, reviewer or developer that this file credits was a model.
