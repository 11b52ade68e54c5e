# F14: one zeroed sector in a trace database kept the cluster down

**Found by** the core tester.

**Symptom.** After a power cut, one replica exited with a `TypeError` at every start, so no quorum formed.

**Cause.** The database is never synced and has no checksums, so damage can be a NULL, invalid text or a missing table. Only some of SQLite's
errors discarded it, and other exceptions ended the process.

**Fix.** Any exception in a transaction discards the traces, unless it names a full, failing or locked disk, a lack of memory, or an integer of
the request. Retention also fails, instead of looping, if an index lists an absent row.

**Test.** `test_database_with_damaged_rows_is_discarded` in `tests/unit/test_trace_store.py`.

Any tester, reviewer or developer that this file credits was a model.
