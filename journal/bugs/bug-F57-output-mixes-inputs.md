# A resumed job mixed two versions of a `--with` dataset

Found by the user tester. A job was resumed on its output directory after a correction of its `--with` dataset. It gave `1
200`, where the versions give `1 2` and `100 200`, with status 0.

**Cause.** The directory recorded only the main dataset's digest.

**Fix.** `changes.json` has `input_versions`, of all writers, and `writer_run_id`. Both are written at a mount's first
change, after the snapshot, so a rollback restores them and a run that only reads leaves them. A `--with` dataset is compared
at the start. A dataset that a handle opens is known only from the agent's report, so it is compared at the end, and the
run's writes are then rolled back. The format version stays 1, since earlier releases ignore the fields.

**Test.** `tests/integration/test_output_records.py`.

**Cost.** One more synced write of the state at a continued run's first change.

Any tester, reviewer or developer that this file credits was a model.
