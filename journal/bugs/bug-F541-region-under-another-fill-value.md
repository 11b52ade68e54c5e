# F541: a region was saved into an array with another fill value

**Found by** the tester of studies. The region's mean became -2498.75 instead of 2.

**Cause.** The comparison of encodings lacked these fields.

**Fix.** It includes `fill_value`, and the attributes by which xarray masks and decodes: `_FillValue`, `missing_value`, `units`, `calendar`, `_Unsigned`, `_Encoding` and `dtype`.

**Cost.** A later version that only adds `units` also refuses an earlier run's region.

**Test.** `tests/integration/test_save_array_encodings.py::test_encodings_are_compared_by_meaning`.

Any tester, reviewer or developer that this file credits was a model.
