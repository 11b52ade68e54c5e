# A mount's second publish was refused

**Found.** By the transfers tester, retesting the earlier fixes. It was said to undo the mount's own first publish.

**Cause.** Every change since the mounted version counted as another's.

**Fix.** The digest cache keeps the last version that this mount has published, and only later changes count. The path cannot
identify a mount, since the next one may reuse it, so the key is the inode of its entry in `/sys/class/bdi`. Without that, or
the cache, the publish is still refused.

**Test.** `test_save.py`: `test_mount_may_replace_only_the_changes_that_it_has_published`.

Any tester, reviewer or developer that this file credits was a model.
