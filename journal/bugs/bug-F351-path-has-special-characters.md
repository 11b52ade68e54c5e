# F351: `@` and a dot in `{data}` gave wrong results

**Found by** the tester of the clients. Perl expanded the `@1` of the path in `glob("{data}/*.csv")`, and summed nothing. Under a temporary path, `path.split(".")[0] + "_mean.txt"`
sent all results to one file in `/tmp`. Both gave status 0, and neither showed at 820a07a.

**Cause.** The path was `NAME@NUMBER-DIGEST`, with a suffix after a dot for a concurrent run and for a namespace.

**Fix.** Pinch adds only letters, digits and hyphens to the dataset's name: `NAME-vNUMBER-DIGEST`.

**Test.** `tests/integration/test_concurrent_runs.py::test_path_adds_only_letters_digits_and_hyphens_to_the_name`.

**Cost.** Paths that were stored under `PINCH_MOUNT_NAMESPACE=off` change too.

Any tester, reviewer or developer that this file credits was a model.
