# `save` published what a failed run of 820a07a had done

**Found.** By the operator tester. A worker that was not upgraded deleted a file in a shared output directory and failed, and the earlier run's save removed that file. A failed run's file was also saved as the result
of a later `ls`.

**Cause.** A state without `writer_run_id` was accepted for any run, and that release's history has the output directory of a reader too.

**Fix.** Such a state is refused if it was written after the run. A run that started after the state's ctime is no writer, since a writer's snapshot links that file.

**Test.** `tests/integration/test_save_outputs.py`: `test_later_deletion_by_an_earlier_release_is_not_saved` and `test_reader_of_an_earlier_release_is_not_taken_for_the_writer`.

**Cost and limits.** For the output of an earlier release only, a file server whose clock is ahead can cause a refusal, and `chmod -R` makes a reader pass for the writer again.

Any tester, reviewer or developer that this file credits was a model.
