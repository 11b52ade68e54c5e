# A power failure emptied a changed file under `pinch mount`

Found by the tester of clients and connectors. After an append to a small file of the version, even the version's rows were
gone.

**Cause.** A patch that had become the whole file was renamed into place, and left the set of patches to sync.

**Fix.** Under `pinch mount`, it is synced before the rename, and then with the patches, every second.

**Test.** `tests/integration/test_output_integrity.py::test_rewritten_file_survives_a_power_failure_under_a_mount`.

Any tester, reviewer or developer that this file credits was a model.
