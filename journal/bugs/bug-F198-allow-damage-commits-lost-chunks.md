# `--allow-damage` committed a version with lost chunks

**Found.** By listing the promises of the documents: it is [contradiction C2](bug-K30-contradicting-documents.md). An append with
the option prints a version although no node has one of its chunks. The first promise requires two copies of each.

**Cause.** The option skipped [the check of inherited chunks](bug-K1-append-inherits-damage.md), as its help text said.

**Fix.** The option has no effect on a save or on a publish with a source, so no new data is acknowledged in a damaged version. It is
still accepted there, so scripts keep working on intact datasets. The error says how to continue: one `publish --base` replaces or
removes all damaged files.

With `--base NAME@VERSION`, it also brought back lost files that a later version had removed, which a concurrent append would then inherit unchecked. A
tester suspected that, and a test confirmed it. The option now applies only if the base is the latest version, so it never adds a damaged file.

## Attempts

The first fix made the option void everywhere. The fault test of [F7](bug-F7-append-inherits-reported-loss.md) then
failed, since it removes damaged files in steps with `--remove --allow-damage`, and requires each step to print a version. That test and
a strict reading of the first promise exclude each other. A removal stores no data, so nobody can lose any by trusting it, and the option
was kept for that case alone. `test_known_issues.py::test_no_removal_commits_a_version_with_a_lost_chunk` is its expected failure.

No fix is left to try: the command either prints a version that has a lost chunk, or it does not.

**Test.** `tests/faults/test_append_faults.py`: `test_version_with_lost_chunks_is_extended_only_without_all_damaged_files` and
`test_removal_from_an_earlier_base_brings_no_lost_file_back`.

**Cost and limits.** A damaged dataset takes no append until then. The check is the publisher's, so an earlier release's can still skip it.
The append benchmark's synthetic base now repeats one stored chunk.

Any tester, reviewer or developer that this file credits was a model.
