# F549: provenance omitted the inputs of a continued output directory

- **Found by:** a model tester.
- **How it showed:** results that came from an earlier run's file named neither that run's inputs nor the continuation.
- **Cause:** only a task added those inputs, in code of its own.
- **Fix:** one function summarizes the run, for its records and its task.
- **Cost:** the record's format version is 2, which earlier releases refuse. Version 1 is still read.
- **Test:** `tests/integration/test_run_outcome.py::test_results_name_the_inputs_of_a_continued_output_directory`
