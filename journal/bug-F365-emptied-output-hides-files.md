# F365: after `rm -rf results/*`, a rerun read fill values

**Found by** the tester of the clients. A run had rewritten a Zarr array's chunks. With only `.pinch-overlay` left, the next run summed 0, with status 0. Also at 820a07a.

**Cause.** A rewrite is a record of a deletion and an ordinary file. The record applied without the file.

**Fix.** A mount refuses a directory that lacks a file which its state records as a replacement, with status 2. That mark is written only when a mount closes, so a kill between a deletion and its record refuses nothing.

**Test.** `tests/integration/test_mount_command.py::test_removed_replacement_is_absent_only_if_a_mount_has_removed_it`.

**Cost.** The state of an earlier release, or of a killed `pinch mount`, has no such marks until the next writer. A missing file then still counts as deleted.
`tests/integration/test_mount_command.py::test_removed_replacement_is_refused_after_a_killed_mount` is the expected failure.

## Proof

For a state without marks, such as that of an earlier release, a rewritten file that the user has removed leaves the same records as a file that a run has deleted, which must stay absent.

## Attempts

Marks were written with every state. That test passed, but `test_removed_replacement_is_absent_only_if_a_mount_has_removed_it[True]` failed: a directory was refused after a deletion in the mount and a kill.
Removing the marks before each such deletion would narrow the case, at the price of a synced state per deletion and synced directories per state. It was not built.
