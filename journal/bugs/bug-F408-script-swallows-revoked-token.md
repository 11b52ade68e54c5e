# A script that caught the refusal of its revoked token exited with 0

**Found by.** The tester of the worker's fixes. A variant of F366.

**Symptom.** Without a launcher, a loop over two datasets skipped the second after `token revoke`, and counted half of the trials.

**Cause.** The failure was recorded only under a launcher.

**Fix.** It is also recorded if the run has any pin, since its token was then valid. The script exits with 69.

**Cost.** None. An invalid token at a script's first open is still an ordinary exception.

**Test.** `integration/test_nested_refusals.py::test_script_that_catches_the_refusal_of_its_revoked_token_fails`.

Any tester, reviewer or developer that this file credits was a model.
