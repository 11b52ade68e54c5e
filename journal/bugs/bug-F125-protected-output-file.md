# A write-protected output file could not be read

Found by the tester of clients and connectors. The read got `EACCES`, and the session's writes were moved aside.

**Cause.** Every stored file was opened for writing.

**Fix.** An earlier mount's file is opened read-only. It is copied before any change, and the copy is made writable.

**Test.** `tests/integration/test_output_integrity.py::test_write_protected_output_can_be_read_and_changed`.

Any tester, reviewer or developer that this file credits was a model.
