# F412: the stop of `pinch mount` cut off a step that inherited a file later, or from the stop's sender (partly fixed)

**Found by** the tester of the mount's fixes. `numpy.fromfile` on standard input summed 0 for 2000000, with status 0.

**Cause.** Since [F387](bug-F387-stop-waits-for-polling-script.md), the search ran once and skipped every file of the sender.

**Fix.** It also runs whenever no reader is left. It skips only the sender's inheritable and writable files.

**Test.** `tests/integration/test_mount_command.py::test_stop_waits_for_a_process_that_inherits_a_file_after_the_request`, and `test_stop_waits_for_a_process_that_shares_the_sender_s_input`, whose inheritable case is an expected failure.

## Proof

A child that has the sender's log or inheritable input, and has not used it yet, looks like one that never will, such as a second `pinch mount` that the script stops after the first. Waiting for that one is F387's hang.

Any tester, reviewer or developer that this file credits was a model.
