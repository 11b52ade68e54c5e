# `//` and `/./` emptied listings

**Found by.** The handles tester.

**Symptom.** Globs matched nothing, Zarr groups had no members, and a mapper's keys lost a character.

**Cause.** `ls` and `info` normalized their names, and callers match their own spelling as text.

**Fix.** Names keep the caller's spelling, as in `LocalFileSystem`. Normalizing in `_strip_protocol` would have missed callers that
never call it, such as `pyarrow.dataset(path, filesystem=...)`.

**Test.** `test_urls.py::test_listings_equal_those_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
