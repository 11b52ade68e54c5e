# F544: a publish after a killed one reverts provenance

**Found by** a model tester, at 2fda4512. A result was attributed to the uncorrected input. A commit during a publish had the same effect, without any kill.

**Cause.** Provenance came from the last version before the registration, so that a rerun had the same root. A rerun takes over the killed registration.

**Fix.** It comes from the latest version, and is rebuilt if that changes. A rerun takes the root of a version that it may have committed, if the files are equal.

**Test.** `tests/integration/test_study_model.py::test_publish_takes_provenance_from_the_latest_version`
