# `scatter(direct=True)` let a script open a second version

**Found by.** The last tester of the handles' fixes.

**Symptom.** A script scattered a loaded handle of version 1 to a standing dask worker, which read it. The script then opened version 2.

**Cause.** A submission was recorded only below a frame of `distributed.client`. A direct scatter pickles elsewhere.

**Fix.** That of F212, which inspects no stack.

**Test.** `test_forwarded_pickles.py::test_all_processes_keep_the_version_that_a_dask_worker_has_read`.

Any tester, reviewer or developer that this file credits was a model.
