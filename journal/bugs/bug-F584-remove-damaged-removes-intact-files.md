# F584: `--remove-damaged` removed intact files

**Found** by a tester, which was a model.

**Symptom.** When two unreachable nodes returned, a waiting `--remove-damaged` removed 12 to 22 of 200 intact files, with status 0.

**Cause.** The nodes answered the probe, so no group awaited repair. They were still dead in the placement, so the audit had not listed them.

**Fix.** A loss is final only if the audit has listed every holder of the group, under the incarnations that they still have.

**Test.** `tests/unit/test_incomplete_audit.py::test_loss_is_not_final_while_a_holder_that_answers_still_counts_as_dead`.
