# A background reader of a deleted file got `EIO`

Found by the tester of clients and connectors. `np.fromfile` swallowed it, and gave a wrong sum.

**Cause.** The close of the overlay closed the descriptors of files without a name.

**Fix.** They stay open ([F59](bug-F59-leftover-mount-reads-next-run.md)).

**Test.** `tests/integration/test_output_integrity.py::test_background_reader_keeps_its_own_run_s_bytes`.

Any tester, reviewer or developer that this file credits was a model.
