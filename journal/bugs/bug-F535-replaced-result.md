# F535: a task whose result was replaced is not stale

**Found by** a model tester, at 2fda4512. After `publish --base --overwrite` had put an old result back, `--stale-on` omitted the task, and the next commit mixed inputs.

**Cause.** A result counted as present if the version had its writer item, which a derived version inherits unread.

**Fix.** The version's files are compared with the recorded result ([the design](../committed-results.md)).

**Test.** `tests/integration/test_study_model.py::test_changed_result_is_stale_until_its_files_return`, and `::test_random_changes_and_commits_agree_with_plain_directories`
