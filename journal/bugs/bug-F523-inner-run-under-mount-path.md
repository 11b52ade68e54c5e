# F523: an inner run missed the writes under an enclosing `--mount-path`

- **Found by:** a model tester.
- **How it showed:** it read the unmodified version, and wrote elsewhere, with status 0.
- **Cause:** it looked for the enclosing mount only at the version's default path.
- **Fix:** each launcher tells its mount paths and its process ID, and an inner run uses the mount of its nearest ancestor. An inner `--with` of that version, which was writable, now gets a read-only copy of the mount if it has a namespace.
- **Cost:** one request to each enclosing run.
- **Test:** `tests/integration/test_nested_runs.py::test_run_of_the_same_version_uses_the_enclosing_mount_path`, and `test_enclosing_version_is_read_only_under_the_option_with`
