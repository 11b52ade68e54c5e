# F517: repair stopped above about 7,700 datasets

**Found** by two testers, which were models.

**Symptom.** A group with chunks of that many datasets was never reconciled again.

**Cause.** An inventory request had a digest for each dataset, and a node accepts 512 KiB.

**Fix.** A request covers a range of dataset IDs with at most 4,096 digests. A peer counts as reconciled or intact only if it was for every page.

**Cost.** One more request for each 4,096 datasets. A group's pass still lists a directory of each dataset.

**Test.** `tests/faults/test_repair_of_many_datasets.py`.
