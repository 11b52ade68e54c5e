# `save` published one run's writes under another's name

**Found.** By the mount and user testers. It saved the deletions of a failed run on another worker or of a live mount, and a
failed run's output under the name of a later `ls`.

**Cause.** The last writer was inferred from this machine's history, in which a read-only run counted too.

**Fix.** `save` holds a shared `flock` on the output directory until it ends, and requires the directory's own
`writer_run_id`, also with `--from`. The provenance has the inputs of all its writers, and the origin's manifest digest is
compared.

**Test.** `tests/integration/test_save.py`: `test_writes_of_a_run_on_another_machine_are_not_saved`,
`test_output_directory_in_use_is_refused_and_a_copy_is_saved` and
`test_read_only_run_does_not_make_a_failed_runs_output_its_own`.

**Cost and limits.** Directories that an earlier release wrote have no writer, so the history still decides for them.

Any tester, reviewer or developer that this file credits was a model.
