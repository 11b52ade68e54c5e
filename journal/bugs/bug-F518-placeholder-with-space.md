# F518: a placeholder with a space overwrote an unrelated file

- **Found by:** a model tester.
- **How it showed:** in a working directory with a space, `sh -c '... > {results}/x'` wrote to the path up to the space, with status 0.
- **Cause:** the absolute path was pasted into the program's text.
- **Fix:** the value leads through a symlink whose path has no special character. A name with one that the user has typed is refused in a program's text ([options](../command-line.md#quoting)). Two printed commands now quote their paths.
- **Cost:** in such a directory, `{results}` and `$PINCH_RESULTS` are different paths of one directory, and one symlink stays.
- **Test:** `tests/integration/test_placeholder_quoting.py`
