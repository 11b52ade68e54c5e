# F276: a mapping under a stored path showed another run's writes

**Found by** the tester of the mount's fixes. The sum was 0 instead of 100,000, with status 0. A regression of F188's fix.

**Cause.** The last check came at `close`. Two mappings of a file share their pages, so no request shows a write or a read.

**Fix.** A run fails if it has a file open or mapped while the mount's own run truncates it or has it open for writing. A successor drops a file's pages at its
first open by another process. Doing so for its own readahead deadlocked it, which the promise checker found.

**Test.** `tests/integration/test_stored_paths.py::test_mapping_under_a_stored_path_gets_no_write_of_another_run`, and in `test_mount_succession.py`
`test_cancelled_task_passes_on_no_page_that_it_has_changed`.

**Cost.** That run fails even if the other writes nothing.

Any tester, reviewer or developer that this file credits was a model.
