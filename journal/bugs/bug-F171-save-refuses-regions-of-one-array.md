# Tasks could not save their regions of one Zarr array

**Found.** By the transfers tester, retesting the earlier fixes. Each task created the array and wrote its own chunks. All
but the first were refused.

**Cause.** The check for reruns refused any chunk of the base that the output lacked.

**Fix.** Without `--overwrite`, an array that has chunks, none of which the base has, is merged. A rerun whose chunks are
disjoint from the first run's leaves exactly the files that two tasks leave, so no rule on files can refuse one and accept
the other. It is merged again, as in the releases.

**Test.** `test_save.py`: `test_tasks_save_their_own_regions_of_one_array`. The rest is an expected failure,
`test_rerun_is_not_merged_with_the_earlier_result`.

Any tester, reviewer or developer that this file credits was a model.
