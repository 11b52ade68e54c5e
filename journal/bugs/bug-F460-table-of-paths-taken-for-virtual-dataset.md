# F460: `save` took an HDF5 table of paths for a virtual dataset

**Found by** the retest of F445, whose fix caused it. A structured array of paths under `{data}` and small labels was refused.

**Cause.** The pattern of a mapping was searched in raw data too, where a padded string and an integer from 1 to 3 match it.

**Fix.** It is searched only in the collections of the global heap, where HDF5 stores mappings.

**Test.** `tests/libraries/test_virtual_dataset_search.py`.

**Cost.** Each HDF5 file is also searched for the collections' signature.

Any tester, reviewer or developer that this file credits was a model.
