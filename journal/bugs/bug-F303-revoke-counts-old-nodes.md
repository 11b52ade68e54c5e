# F303: `token revoke` counted a node of an earlier release as having confirmed

**Found** by reading F219's fix.

**Symptom.** During a rolling upgrade, the command did not name a node that still served the token.

**Cause.** Every error except `UnavailableError` counted as a confirmation, also the refusal of a node without the endpoint.

**Fix.** Only a success confirms.

**Test.** `test_storage_node_without_the_endpoint_has_not_confirmed_a_revocation` in `tests/faults/test_revocation_faults.py`.

**Cost.** None.
