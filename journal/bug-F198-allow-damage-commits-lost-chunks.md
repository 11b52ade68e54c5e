# `--allow-damage` committed a version with lost chunks

**Found.** By listing the promises of the documents: it is [contradiction C2](bug-K30-contradicting-documents.md). An append with
the option prints a version although no node has one of its chunks. The first promise requires two copies of each.

**Cause.** The option skipped [the check of inherited chunks](bug-K1-append-inherits-damage.md), as its help text said.

**Fix.** The option has no effect. It is still accepted, so scripts keep working on intact datasets. The error says how to continue: one
`publish --base` replaces or removes all damaged files.

**Test.** `tests/faults/test_append_faults.py`: `test_version_with_lost_chunks_is_extended_only_without_all_damaged_files`.

**Cost and limits.** A damaged dataset takes no append until then. The check is the publisher's, so an earlier release's can still skip it.
The append benchmark's synthetic base now repeats one stored chunk.
