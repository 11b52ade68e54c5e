# A repeated outer export blocked the inner one

**Found.** By the transfers tester, retesting the earlier fixes. The user's file in the inner copy was taken for a leftover
of the outer dataset.

**Cause.** Any newer record above a directory counted for it.

**Fix.** An export marks the records of the directories that it has as overwritten. Outer records count only below such
marks. It costs one `getxattr` for each existing directory.

**Test.** `test_export_versions.py`: `test_outer_export_matters_only_if_it_has_the_inner_directory`.

Any tester, reviewer or developer that this file credits was a model.
