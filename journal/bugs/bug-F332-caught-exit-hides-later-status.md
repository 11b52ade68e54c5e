# A script that caught `sys.exit(0)` and then exited with 3 was saved

**Found by.** The clients tester.

**Symptom.** `main()` caught the `SystemExit(0)` of a click command and later called `exit(3)`. `pinch runs` said `succeeded`, and `pinch
save` published the partial result.

**Cause.** The last `sys.exit` was matched by the position in the module's frame, which is the same for all of `main()`.

**Fix.** That of F248: the C library stores the real status.

**Cost.** None measured.

**Test.** `test_script_finalization.py::test_history_has_the_real_exit_status`.

Any tester, reviewer or developer that this file credits was a model.
