# `save --exclude` removed the file that it advised to keep

**Found.** By the transfers tester, retesting the earlier fixes. A run moved a file out of a directory, replaced the
directory and moved the file back. With the advised exclusion, the new version lacked the file.

**Cause.** The removal of the ancestor still applied, and the file was only a record in the output directory's state.

**Fix.** An excluded record's path and source are `spared_paths` of the derivation. They stay with their ancestors, and the
rest of the directory goes.

**Test.** `test_save_model.py`: `test_advised_exclusion_keeps_the_file_and_saves_the_rest`, and generated operations that are
compared with a local directory while each advised exclusion is followed.

Any tester, reviewer or developer that this file credits was a model.
