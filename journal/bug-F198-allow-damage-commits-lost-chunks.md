# `--allow-damage` commits a version with lost chunks

**Found.** By listing the promises of the documents: it is [contradiction C2](bug-K30-contradicting-documents.md). An append with
the option prints a version although no node has one of its chunks. The first promise requires two copies of each.

**Cause.** The option skips [the check of inherited chunks](bug-K1-append-inherits-damage.md), as its help text says.

**Open.** The option remains. `--remove` of the damaged files keeps the promise.

**Expected failure.** `tests/faults/test_known_issues.py::test_no_option_commits_a_version_with_a_lost_chunk`.
