# F515: a large study start failed admitted tasks with 69

**Found** by a tester, which was a model.

**Symptom.** On 4 CPUs, the replicas started 30 to 45 tasks a second. The excess failed after 60 s with "no quorum", although all nodes were up.

**Cause.** Each start, renewal and end made three to five linearizable reads and one transaction of its own, with no queue. The start's timeout ignored `--stall-timeout`.

**Fix.** Concurrent reads of single keys share one request to etcd and one confirmation. The transactions share a group commit, which skips one that compares a key that an earlier one writes.
Starts, results and the other updates each have an `AdmissionQueue`, and a task waits for a busy replica for its stall timeout, or 120 s if that is longer.

| Cluster on 4 CPUs of a busy machine, one run each | Result |
|---|---|
| 4,000 starts at 150 a second, generator on the same CPUs | All in 27 s |
| 1,500 whole tasks in 10 s, likewise | All recorded in 58 s, or 36 s with retries of results at most 10 s apart |
| 4,500 whole tasks in 15 s, likewise, with retries of results at most 10 s apart | All recorded in 174 s, and none between 40 and 65 s |
| The same with retries at most 45 s apart, which is the fix, and the generator on other CPUs | All recorded in 103 s. A run directly afterwards took 0.4 s |

**Cost.** In a burst, a transaction waits up to 0.1 s, and a refused result up to 45 s. Each result's manifest is still copied singly, which limits 4 CPUs to about 60 results a second.
A new task also waits while a burst of new tasks with deeper names lasts, since they rewrite the marker that it compares.

**Tests.** `tests/unit/test_study_registry.py`, and `tests/unit/test_store_contract.py::test_concurrent_reads_see_every_earlier_write_at_one_revision`.
