# F527: the search for placeholders was quadratic

- **Found by:** a model tester.
- **How it showed:** `pinch run` computed for 25 s before it started a command with 4,000 arguments.
- **Cause:** each word scanned all earlier words for an interpreter.
- **Fix:** one pass finds the program's text. A whole run with 10,000 arguments took 4 s.
- **Cost:** None measured.
- **Test:** `tests/unit/test_placeholder.py::test_work_is_linear_in_the_argument_count`
