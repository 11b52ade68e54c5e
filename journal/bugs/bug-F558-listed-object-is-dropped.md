# F558: `--files-from` dropped an object that is named like a directory

**Found by** the tester of public reports.

**Cause.** A line that is another line's parent was taken for a directory from `find`.

**Fix.** The import requests each such path, and refuses it if it is an object with data.

**Cost.** One request for each such line.

**Test.** `tests/integration/test_bucket_export.py::test_listed_object_that_is_named_like_a_directory_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
