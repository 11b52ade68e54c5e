# A directory's changed mode blocked its results

**Found.** By the transfers tester, retesting the earlier fixes. After `cp -a` into a directory of the version, `save`
advised an exclusion that saved nothing.

**Cause.** A directory's record was treated like a file's.

**Fix.** The derivation sets the mode. The root's mode has no record, and stays.

**Test.** `test_save_model.py`: `test_directory_with_a_changed_mode_is_saved_with_its_results`.

Any tester, reviewer or developer that this file credits was a model.
