# `save` refused a symlink to a file of the run's version

**Found.** By the clients tester. `ln -s ../raw.bin sorting/input` worked in the run, and counted as dangling.

**Cause.** Targets were resolved in the output directory alone.

**Fix.** In the run's own dataset, a relative target may be a path of the base that the save keeps. Each base is checked.

**Test.** `tests/integration/test_save_outputs.py`: `test_symlink_to_a_file_of_the_version_is_saved` and `test_symlink_that_would_dangle_in_the_dataset_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
