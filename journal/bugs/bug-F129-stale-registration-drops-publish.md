# A publish took another command's version for its own

**Found.** By the tester of the request record. After a publish was killed before its commit, a later rollback from that
directory printed an older version and committed nothing.

**Cause.** A registration outlives a killed command, and any version since then with an equal tree counted as its result.

**Fix.** The digest cache lists each commit before it is sent. A version other than the latest completes a publish only if it
is listed there. The entry also has the time that an append gave to directories, so that a repeated `--base NAME@VERSION`
derives the same manifest.

**Test.** `tests/integration/test_publish.py`: `test_killed_publish_does_not_claim_another_commands_version` and
`test_repeat_of_a_killed_publish_finds_its_version_behind_a_later_one`.

**Cost and limits.** If that cache is lost and another version has followed, the repeat of a command that was killed after
its commit is refused (F461).

Any tester, reviewer or developer that this file credits was a model.
