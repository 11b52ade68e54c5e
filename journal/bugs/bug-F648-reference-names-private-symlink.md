# F648: a saved virtual dataset named a placeholder's symlink

- **Found by:** a model that reviewed the fix.
- **How it showed:** with a `--mount-path` below a directory with a space, other users read fill values. The fix of F518 had caused it, and no release had it.
- **Cause:** the check of references resolved the symlink, which only the writer has.
- **Fix:** those symlinks count among Pinch's own paths, so such a file is refused.
- **Cost:** there, an absolute reference needs `$PINCH_DATA`.
- **Test:** `tests/integration/test_placeholder_quoting.py::test_file_that_names_a_placeholder_s_symlink_is_refused`
