# F455: an HTTP import refused a `NAME.zarr` directory that has arrays but no group

**Found by** the operator tester. A regression against 820a07a.

**Cause.** The check for hidden metadata expected a group or an array in that directory itself.

**Fix.** Metadata in any directory below it counts too.

**Test.** `tests/integration/test_import_sources.py::test_zarr_directory_without_a_group_needs_an_array`.

Any tester, reviewer or developer that this file credits was a model.
