# K21: cases of `test_loop_is_forecast` failed in CI

**Found by** CI, on a submission that was refused. Both cases, `numbers in a dict` and `queue of a pool`, test matchers that were never released, and left with them.

**Diagnosis**, on that build:

- `queue of a pool` was a wrong test. Its main thread keeps running while the harness searches, so the outcome varied on an idle machine: 17 to 49 misses in 30 runs, against a limit of 30.
- `numbers in a dict` had 4 to 6 misses in 30 runs, and up to 16 with the CPU clock scaled by 4. The search earns CPU time, so a slow machine finds a costly match later.
  The 174 misses of CI were not reproduced.

The 35 cases that remain were checked for both causes. In 12 runs each, 33 gave the same count every time, and the two with pools gave 5 to 12. With the CPU clock scaled by 10,
the worst was `thread pool` with 28, and no other changed by more than 2.

## The case `paths`

**Found by** CI at 24b75f5 and f88f234: 157 misses of 300. The product was wrong. A loop of `run_loop` gave 116 to 157 misses in 8 of 1,770 runs, whatever the load.

**Cause.** A batch concatenates the sequences of one memory segment that have the same field, and `load_texts` decoded all of them as objects of the first one's type.
A `Path` has its list of parts at offset 40. A dump of a failing process showed another list of 17 objects with a field at that offset just before the loop's list, and no decoded path in the batch.
Address space randomization decides which lists share a segment. The same could have hidden `numbers in a dict`, but that matcher is gone.

Wrong guesses: the CPU clock, the size of the environment, the hash seed, and a type that page migration hides while `get_type` caches it (that gives 300 misses).

**Fix.** `load_texts` decodes each type separately, as `load_numbers` does. A second dependence on the layout was found by reading: a header in the last 64 bytes of a segment was in no segment's search.

**Tests.** `test_names_are_decoded_beside_objects_of_other_types` and `test_list_at_the_end_of_a_segment_is_found` in `tests/unit/test_lookahead.py`. Both failed before the fix.

Any tester, reviewer or developer that this file credits was a model.
