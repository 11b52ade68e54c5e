# F365: after `rm -rf results/*`, a rerun read fill values

**Found by** the tester of the clients. A run had rewritten a Zarr array's chunks. With only `.pinch-overlay` left, the next run summed 0, with status 0. Also at 820a07a.

**Cause.** A rewrite is a record of a deletion and an ordinary file. The record applied without the file.

**Fix.** A mount refuses a directory that lacks a file which its state records as a replacement, with status 2. A run writes that mark when its mount closes. `pinch mount` writes it with every state,
after a sync of the file's directories, and removes all marks before it deletes or renames a replacement, so a kill refuses nothing.

**Tests.** `tests/integration/test_mount_command.py`: `test_removed_replacement_is_absent_only_if_a_mount_has_removed_it`, `test_removed_replacement_is_refused_after_a_killed_mount` and
`test_killed_mount_may_have_removed_a_recorded_replacement`.

**Cost.** Under `pinch mount`, 300 rounds of deleting a replacement, creating it and `fsync` took 7.5 to 8.1 s instead of 1.6 to 2.1 s, on a busy machine. Without `fsync`, both took 0.1 to 0.3 s.
Such a deletion also needs space for a state.

**Still open.** The state of an earlier release has no marks until the next writer. Nor has that of a `pinch mount` that is killed before its next periodic save, about a second after its first change or such a deletion.
A missing file then still counts as deleted. `test_removed_replacement_of_an_earlier_release_is_refused` is the expected failure.

## Proof

For a state without marks, such as that of an earlier release, a rewritten file that the user has removed leaves the same records as a file that a run has deleted, which must stay absent.

## Attempts

Marks were written with every state. That test passed, but `test_removed_replacement_is_absent_only_if_a_mount_has_removed_it[True]` failed: a directory was refused after a deletion in the mount and a kill.
Removing the marks before each such deletion repaired that, and is the present design.

Any tester, reviewer or developer that this file credits was a model.
