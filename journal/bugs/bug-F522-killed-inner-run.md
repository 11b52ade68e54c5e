# F522: a killed inner run left a partial file

- **Found by:** a model tester.
- **How it showed:** SIGKILL of an inner `pinch run` left the enclosing one with status 0, and the save published half a file.
- **Cause:** only the inner launcher reported its failure.
- **Fix:** an inner run that shares the output directory keeps a connection to the owner's launcher. Its end without a last packet rejects the writes, and turns 0 into 74.
- **Cost:** None measured.
- **Test:** `tests/integration/test_run_outcome.py::test_inner_run_without_an_outcome`
