# A `scandir` loop got the files that it wrote

Found by the mount tester. The total was 220 instead of 165.

**Cause.** A listing had no fixed end.

**Fix.** The number of added names at a listing's start is kept in the high bits of its offsets. A directory handle could not
hold it, since a run's mount has no OPENDIR.

**Test.** `tests/integration/test_output_integrity.py::test_listing_omits_the_files_of_its_own_loop`.

Any tester, reviewer or developer that this file credits was a model.
