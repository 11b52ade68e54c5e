# Reads were wrong without the GIL

**Found by.** The handles tester.

**Symptom.** On Python 3.14t, four threads got 302,679 records from a file of 200,000. With a file each, reads raised `ValueError` for
a released memoryview.

**Cause.** The cursor relied on the GIL, and all threads sliced one memoryview.

**Fix.** On such a build a file has a lock, and each copy has a memoryview of its own. Pinch's own command and a script's agent run
with the GIL. Threads that share a file then wait for each other's fetches.

**Test.** `backend_behavior.py::test_reads_are_atomic_without_the_gil`, which switches threads at every line. CI has no free-threaded
Python, so the memoryview was checked only with the tester's script.

Any tester, reviewer or developer that this file credits was a model.
