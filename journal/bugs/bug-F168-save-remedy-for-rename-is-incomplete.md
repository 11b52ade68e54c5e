# The remedy for a renamed path led nowhere

**Found.** By the transfers tester, retesting the earlier fixes. After the advised publish of a copy, `save` gave the same
advice, and refused `--exclude`.

**Cause.** A rename was refused whatever was excluded, to keep its old name from being removed.

**Fix.** An excluded rename keeps the old name. If the run has put something else there, that must be excluded too. The
message has all the steps.

**Test.** `test_save_model.py`: `test_advised_copy_completes_a_rename`.

Any tester, reviewer or developer that this file credits was a model.
