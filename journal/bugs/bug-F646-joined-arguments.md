# F646: a name with a space is split by a program that joins its arguments

- **Found by:** a model that reviewed the fix.
- **How it showed:** with `--results-directory 'my results'`, `eval "$@"` split `{results}/x`, as it splits that local path. And the fix of F518 refused the plain argument `{results}/*.csv`.
- **Cause:** any special character in an argument was taken for a program's text.
- **Fix:** only spaces, quotes and shell operators are. The name that the user has typed stays in a plain argument, and the docs now say so: a symlink with `/.` (not built) would change what `rm -r`, `cp -r` and `basename` do.
- **Cost:** None measured.
- **Test:** `tests/integration/test_placeholder_quoting.py::test_own_name_with_a_space_is_refused_in_program_text`
