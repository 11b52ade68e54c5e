# F451: `save` put chunks into a Zarr array that a later version had recreated

**Found by** the tester of the clients. A task's `float32` chunk was read as `int32`, with status 0. Also at 820a07a.

**Cause.** Only arrays with a chunk in common were checked.

**Fix.** In the run's own dataset, `save` compares the type, chunks, codecs, `scale_factor` and `add_offset` of each array above its chunks in the run's version and in the latest. The shape and other attributes may differ.

**Test.** `tests/integration/test_save_outputs.py::test_chunks_are_saved_only_into_an_array_with_the_same_encoding`.

**Cost and limits.** Once the run's version is deleted, nothing can be compared, and that chunk was still saved. So `save` then refuses chunks of any array whose metadata the new version would inherit, even an unchanged one
(`test_chunks_of_a_deleted_version_are_saved_only_with_their_array`). The message names `pinch publish --base` for that case.

Any tester, reviewer or developer that this file credits was a model.
