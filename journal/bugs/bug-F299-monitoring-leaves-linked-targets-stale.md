# F299: `cluster monitoring` left a linked `targets.json` stale

**Found by** the tester of the cluster's fixes. A regression from F245's fix.

**Symptom.** If `targets.json` was a symlink, or bind-mounted into a container, a rerun exited with 0 and Prometheus kept the old nodes.

**Cause.** The atomic replacement gave the name a new inode.

**Fix.** An existing `targets.json` is rewritten in place, as in 820a07a. New files are still created atomically.

**Test.** `test_monitoring_updates_a_linked_targets_file` in `tests/integration/test_operator_files.py`.

**Cost.** A failed write leaves a partial `targets.json`. The command fails then, and a rerun rewrites the file.

Any tester, reviewer or developer that this file credits was a model.
