# F221: Prometheus could not read its new token after a key rotation

**Found by** the operator tester, with a real Prometheus.

**Symptom.** After the runbook's last step, every scrape failed with "permission denied".

**Cause.** The step runs `pinch cluster monitoring` as root, without the `chown` of the first setup, and the token has mode 0600.

**Fix.** Run as root, the command gives the files that it creates to the directory's owner.

**Test.** `test_new_monitoring_files_belong_to_the_owner_of_their_directory` in `tests/integration/test_operator_files.py`.

Any tester, reviewer or developer that this file credits was a model.
