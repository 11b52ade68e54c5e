# F512: a `node` token read traces

**Found** by a tester, which was a model.

**Cause.** Traces used the check for chunks, which admits that role. **Fix.** They also need the role `read`.

**Test.** `tests/integration/test_authorization.py`.
