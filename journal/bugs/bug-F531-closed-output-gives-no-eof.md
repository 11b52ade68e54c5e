# F531: the caller got no EOF from a closed standard output

- **Found by:** a model tester.
- **How it showed:** a caller that replies after EOF deadlocked with the analysis.
- **Cause:** the launcher and the supervisor kept their copies of the pipe.
- **Fix:** both close standard input at once. The launcher closes its output once the running command has had no copy for 0.2 s. Closing it at once would let `pinch run ... | (cat; pinch save ...)` overtake the run's end.
- **Cost:** the supervisor wakes up 5 times a second if the output is a pipe. Standard error stays open.
- **Test:** `tests/integration/test_launcher_transparency.py::test_caller_sees_the_streams_that_the_analysis_closes`
