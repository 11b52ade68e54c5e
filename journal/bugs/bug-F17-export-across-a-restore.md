# F17: an export that spanned a restore failed at its renewal

**Found by** the operator tester.

**Symptom.** Five minutes after its start, the export exited with "the run has ended, or its version was deleted", although the version was listed.
`verify` and `diff` share the code.

**Cause.** The restore had removed its registration, and unlike a run it did not register again.

**Fix.** It registers again under the same ID. If the version is not listed either, it continues while its chunks exist, as a run does.

**Test.** `test_export_continues_after_a_restore` in `tests/faults/test_restore_faults.py`.

Any tester, reviewer or developer that this file credits was a model.
