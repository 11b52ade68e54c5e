# N30: a run that changes a file of the version cannot be saved

**Found by** a developer of `pinch save`.

**Cause.** A save knew only new files and deletions.

**Fix.** A changed mode or time is saved: the entry is copied from the run's version, and its chunks are inherited. `make` touches its stamp files in that way. **Open:** a rename or a patch is still refused with the remedy. A patch needs digests in the run's record and an upload that merges two sources, which is a feature.

**Test.** `tests/integration/test_save_metadata.py::test_changed_attribute_of_an_inherited_file_is_saved_without_its_data`.

Any tester, reviewer or developer that this file credits was a model.
