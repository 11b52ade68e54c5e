# F462: a killed export left a read-only destination writable

**Found by** a review of the known leads. After the rerun, a destination of mode 0555 had 0755, whether it had existed or the killed export had created it.

**Cause.** Only the killed process knew that it had added the owner's write permission.

**Fix.** The destination has the attribute `user.pinch.read-only` while that permission is added. A rerun removes both.

**Test.** `tests/integration/test_export_modes.py`.

**Limits.** Changing the attribute takes that permission, so a kill between the two system calls still leaves it, as does one on a file system without extended attributes.
`test_rerun_restores_a_read_only_destination_without_the_attribute` is an expected failure for both.

## Attempts

A marker file beside the destination, created before the `chmod`, restored the mode after a kill at `setxattr`. But without `CAP_DAC_OVERRIDE`, `pinch export` into a read-only
directory whose parent is read-only too then failed with "Permission denied". A record in the user's state directory was not built.

Any tester, reviewer or developer that this file credits was a model.
