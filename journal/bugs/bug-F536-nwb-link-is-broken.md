# F536: a committed NWB file lost its linked data

**Found by** the tester of studies. pynwb wrote an external link from `{results}` to `{data}`. A second study summed the committed series to 0 instead of 4950.

**Cause.** Only virtual datasets were checked.

**Fix.** The check of [references.md](../references.md). The task fails with 74, keeps its results, and the message names `link_data=False`.

**Test.** `tests/libraries/test_saved_references.py::test_saved_reference_gives_the_value_of_the_run`.

Any tester, reviewer or developer that this file credits was a model.
