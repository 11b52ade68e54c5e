# Overlapping publishes shared one registration

**Found.** By the operator tester. Two commands published one source at once. When one ended, `gc` deleted the other's uploads,
which it then repeated.

**Cause.** The ID depends only on the machine and the source, so that a rerun finds a killed attempt's registration.

**Fix.** A publish reserves its ID with an abstract socket, and takes the next in a fixed sequence while that is in use.

**Test.** `tests/faults/test_late_requests.py::test_end_of_an_overlapping_publish_spares_the_other_one`.

Any tester, reviewer or developer that this file credits was a model.
