# F547: a refused run supersedes a lost attempt

**Found by** a model tester, at 2fda4512. A suspended task exited with 74 when it resumed, after a resubmission that the results directory's lock had refused.

**Cause.** `begin_attempt` protected only the state `running`.

**Fix.** It protects every attempt without an outcome.

**Test.** `tests/faults/test_study_faults.py::test_refused_run_supersedes_no_lost_attempt`
