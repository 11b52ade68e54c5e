# `sys.exit(main())` was recorded as unknown

**Found by.** The clients tester. It was a regression from the fix of F27.

**Symptom.** A script that first used a URL inside `main()` exited with 0, and `pinch save` refused it.

**Cause.** fsspec imported `pinch`, which wraps `sys.exit`, after the interpreter had looked up the original.

**Fix.** That of F248: the C library stores the real status.

**Cost.** None measured.

**Test.** `test_script_finalization.py::test_history_has_the_real_exit_status`.

Any tester, reviewer or developer that this file credits was a model.
