# A revoked token gave status 69, and a late signal a traceback

**Found.** Both were recorded limits, in [the release review](../release-review.md) and [intermittent
failures](../intermittent-failures.md).

**Cause.** The fetcher keeps a node's refusal only as text. A signal raised KeyboardInterrupt inside the closing event loop.

**Fix.** Before it reports a chunk as unavailable, an export asks the metadata replicas, which refuse a revoked token. The
first signal after a command's last coroutine is raised once the loop has closed.

**Test.** `test_export_versions.py::test_token_that_is_revoked_during_an_export_is_named` and
`test_publish.py::test_signal_while_the_event_loop_closes_is_raised_after_it`.

**Cost and limits.** The export still retries for `--timeout` before it exits with 77.
