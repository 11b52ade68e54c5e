# F465: a save kept deleted results if a run had left the output directory empty

**Found by** the retest of F444. Run, save, `make clean`, another run and `save --overwrite` kept the first run's file, with status 0.

**Cause.** A mount that leaves no difference from the version removed the state, and with it `deleted_paths`.

**Fix.** Every save into the run's own dataset leaves a marker, and a directory with one keeps its state.

**Test.** `tests/integration/test_save_deleted_results.py::test_deletion_of_all_results_is_applied`.

**Cost and limits.** Such an emptied directory still belongs to its version, so a run of another is refused there. As documented, no deletion applies with `--into`.

## Attempts

**Open: that refusal**, which the retest reported, since the directory looks empty. The expected failure is `test_emptied_output_directory_accepts_a_later_version`.
A build in which `acquire` drops a state without changes or content for another version let that run start. But the state holds the pending deletions: after a run that only read the
later version, a run of the first and `save --overwrite` kept the deleted file again, with status 0. That trades a refusal for this bug's wrong answer, so it was not kept.

Any tester, reviewer or developer that this file credits was a model.
