# An append hashed nothing of a 13 MB dataset of small files

**Found.** By the cluster tester. With 4,200 files of 3 KB, an append committed over a chunk that was corrupt on both disks.

**Cause.** Each file counted as at least 64 KiB, for its seek, so the limit of 256 MiB was also one of 4,096 files.

**Fix.** Only the chunks' sizes count.

**Test.** `tests/faults/test_unknown_health.py::test_append_finds_damage_that_leaves_the_status_unchanged`. [K1](bug-K1-append-inherits-damage.md)
has since removed the limit.

**Cost.** An append reads every chunk file of such a dataset from the disk. That was not measured on a rotating disk, where each
costs a seek.

Any tester, reviewer or developer that this file credits was a model.
