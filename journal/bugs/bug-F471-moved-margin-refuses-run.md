# F471: below 512 MiB, a budget that fits the scratch space was refused

**Found by** the tester of the worker's fixes. Rank 3, and a regression from the fix of [F409](bug-F409-margin-causes-refetches.md). In a 256 MiB cgroup, `--cache-budget 128MiB` exited with 75,
"needs 69.5 MiB of scratch space", if the scratch directory was a tmpfs, `ulimit -f` was 64 MiB, or the disk had 64 to 69 MiB free. be68c76 ran all three.

**Cause.** The agent moved the memory tier's margin to the disk tier before it created the scratch file, so the file's checks saw the larger size.

**Fix.** The scratch file is admitted at its nominal size, as before F409. The margin moves only if the file can then be extended: it is on a disk, `ulimit -f` allows the size,
and the reservation of an explicit budget succeeds. A default budget thus stays within `ulimit -f` too, and the margin never moves to a tmpfs, where it would still be memory.

**A shared agent** was not affected, since its runs have no disk tier of their own. `pinch agent serve --cache-budget 128MiB` and a run through it succeed in 256 MiB with the tmpfs and with the `ulimit -f`.

**Test.** `integration/test_memory_pressure.py::test_budget_is_admitted_without_scratch_space_for_the_margin`, for the three cases. The tester's script now exits with 0.

**Cost.** Where the margin cannot move, the cache has up to 6 MiB less than its budget, as at be68c76.

Any tester, reviewer or developer that this file credits was a model.
