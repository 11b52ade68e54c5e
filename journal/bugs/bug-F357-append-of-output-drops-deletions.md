# `publish --base` of an output directory left out its run's deletions

**Found.** By the clients tester. Zarr had deleted a chunk of fill values, and the new version kept the old one. Several refusals of `save` advise that command.

**Cause.** A publish checked the state only for patches and renames.

**Fix.** If the source goes to the run's dataset at the run's paths, the append is refused while it would inherit a file that the run has deleted. `--remove` applies the deletion, and an exclusion keeps the file.

**Test.** `tests/integration/test_save_outputs.py`: `test_append_of_an_output_directory_does_not_drop_its_deletions` and `test_append_of_an_output_directory_ignores_deletions_elsewhere`.

Any tester, reviewer or developer that this file credits was a model.
