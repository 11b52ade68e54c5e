# An append that removed the lost files was refused

**Found.** By the operator tester, for a name that is not UTF-8, and for 100 or more lost files.

**Cause.** The publisher compared the audit's display text with its paths, and took a cut list as inherited.

**Fix.** The answer has the bytes of such names, and the publisher asks for longer lists, up to a million paths.

**Test.** `tests/faults/test_unknown_health.py::test_append_removes_a_lost_file_whose_name_is_not_utf8` and
`test_append_examines_more_lost_files_than_the_status_names`.

Any tester, reviewer or developer that this file credits was a model.
