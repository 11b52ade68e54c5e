# N16: the disk tier does not yield to one large allocation (open)

**Found by** a model's audit of the journal.

**Symptom.** A `fallocate` of nearly all free space fails, and so do writes under a quota.

**Cause.** The tier watches the free space, which neither a refused allocation nor a user's quota changes.

**Fix.** None. Pinch would have to intercept the analysis's system calls, which its contracts forbid, or leave the disk unused. Reading the quota with `quotactl_fd` would fix that half, and was not tried.

**Cost.** None.

**Test.** `integration/test_scratch_faults.py::test_one_large_allocation_gets_the_space_of_the_cache`, an expected failure.
