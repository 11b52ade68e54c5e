# Repair never copied from a failed disk

**Found.** It was a recorded limit of [disk faults](../disk-faults.md). A disk that had turned read-only kept the last copy of a
chunk.

**Cause.** Such a node is dead, and reconciliation asks only live holders. It stops being a holder once the new owners agree.

**Fix.** The audit sends the digests of lost chunks to the nodes that report a failed disk. Each writes those that it can read
and verify to their owners. Nothing else is read from a failing disk.

**Test.** `tests/faults/test_unknown_health.py::test_last_copy_is_rescued_from_a_failed_disk`.
