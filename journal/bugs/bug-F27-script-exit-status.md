# A script that ended by `sys.exit(3)` was listed as succeeded

**Found.** By the user tester. `save` then published its half result.

**Cause.** Python passes no exit status to exit handlers, and only an uncaught exception was recognized.

**Fix.** `import pinch` wraps `sys.exit` and keeps the outermost frame. At exit, a frame that has returned means 0, and
otherwise the last `sys.exit` gives the status. Any other ending, such as `raise SystemExit`, is recorded as `unknown`, which
`save` refuses. Refusing every run without a launcher was rejected, since the manual promises to save them.

**Test.** `tests/integration/test_save.py`: `test_script_without_a_launcher_is_saved_only_after_status_0`.

**Cost and limits.** This inference had errors in both directions (F332, F333). The real status now replaces it (F248).

Any tester, reviewer or developer that this file credits was a model.
