# pyarrow misnamed a partition column

**Found by.** The tester of the handles' fixes.

**Symptom.** For a directory that was written as `t//`, the column lost the start of its name.

**Cause.** pyarrow removes as many characters from each listed name as its directory has, and the listing had one slash there.

**Fix.** For pyarrow, `find` keeps the trailing slashes.

**Test.** `test_urls.py::test_listings_equal_those_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
