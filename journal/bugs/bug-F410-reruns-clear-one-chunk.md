# Two saved runs that had both cleared a Zarr chunk were merged

**Found.** By the tester of the transfers' last fixes. It was a remainder of [F346](bug-F346-rerun-keeps-chunks-of-inherited-array.md), and shows at 820a07a too.

**Symptom.** Two runs on one version each assigned a whole array, with fill values in the version's only chunk. Both saves succeeded, and the array mixed them.

**Cause.** Only a chunk that the base still had counted as common to both.

**Fix.** A chunk that the run has deleted or rewritten, and that a later version has deleted, counts too.

**Test.** `tests/integration/test_save_outputs.py`: `test_reruns_that_clear_the_same_chunk_are_not_merged` and `test_tasks_that_each_create_the_versions_array_again_are_merged`.

**Cost and limits.** Tasks that each delete the array's old chunks and keep its metadata have the same outputs as such reruns, so only the first is saved. Tasks that each create the array again are
still merged, and so are reruns that rewrite its metadata and write no chunk in common ([F40](bug-F40-save-keeps-stale-chunks.md)).

Any tester, reviewer or developer that this file credits was a model.
