# A late `pinch` command waited for a launcher that waited for it

Found by the runs tester. It was a lead: a background `pinch run ... > {data}/x` blocked for the whole wait, and the outer
run exited with 74.

**Cause.** The launcher answered no status request while its server waited for writers.

**Fix.** It answers them during that wait.

**Test.** `tests/integration/test_output_integrity.py::test_late_nested_command_finishes_its_file`.

Any tester, reviewer or developer that this file credits was a model.
