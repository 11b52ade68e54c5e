# A handled scope refusal failed the run if the launcher and the library differed in release

**Found by.** The tester of the worker's fixes. A regression from the fix of F366.

**Symptom.** A library of 820a07a raised `AttributeError` under a new launcher. A new library failed the run with 69 under a launcher of 820a07a.

**Cause.** The agent sent the new name `ForbiddenError`, and the library took the old name for a revoked token.

**Fix.** Both are sent as `AuthorizationError`. The new field `is_invalid_token` marks a 401.

**Cost.** Under a launcher of 820a07a, a swallowed revocation fails no run, as in that release.

**Test.** `integration/test_nested_refusals.py::test_refusals_have_the_error_name_of_release_0_1`.

Any tester, reviewer or developer that this file credits was a model.
