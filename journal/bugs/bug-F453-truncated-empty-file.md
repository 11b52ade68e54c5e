# F453: `save` refused a run that had rewritten an empty file

**Found by** the tester of the core. `2> errors.log` over an empty file of the version gave status 2. A regression against 820a07a.

**Cause.** A truncation to the same size changed only the mtime, which a save cannot represent.

**Fix.** Truncating an empty file of the version makes it an ordinary file of the output directory.

**Test.** `tests/integration/test_save_outputs.py::test_empty_file_that_runs_have_truncated_is_saved`.

Any tester, reviewer or developer that this file credits was a model.
