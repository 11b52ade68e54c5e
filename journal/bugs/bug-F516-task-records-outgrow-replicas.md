# F516: the records of committed tasks outgrew the replicas

**Found** by a tester and a reviewer, which were models.

**Symptom.** With a year's tasks, a replica took 2 GiB, and `pinch metadata backup` and `pinch cluster up` timed out.

**Cause.** A commit left one record for each task in etcd. A backup was one response with a fixed timeout.

**Fix.** The leader packs a committed study's tasks, and a backup is paged. [task-packs.md](../task-packs.md) has the design and the measurements.

**Cost.** A task's first start and a listing read one more key. etcd collects its garbage more often. A committed task still takes about 56 bytes.

**Tests.** `tests/unit/test_task_packs.py`, `tests/faults/test_large_catalog.py`, and the fixtures of 2fda4512 in `tests/compatibility`.
