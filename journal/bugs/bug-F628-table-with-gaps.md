# F628: lookahead does not follow an ascending table with gaps

**Found by** a model tester, at 2fda4512. A loader that reads `kept_frames[order[i]]` misses 319 of 400 frames, and at most 50 if the table is shuffled. docs/lookahead.md promises this case.

**Probable cause,** not traced: an affine map of `order` alone fits approximately, so the table is never used.

**Open, not attempted.** The expected failure is `tests/unit/test_lookahead_stacks.py::test_table_with_gaps_is_followed`.
