# A URL import refused a `.dvc` file beside its data

**Found.** By the transfer tester. Every such file was called a pointer to absent data.

**Cause.** The data was looked for with `os.path.lexists` on the URL.

**Fix.** The source is asked.

**Test.** `tests/integration/test_import_sources.py`: `test_dvc_file_is_refused_only_without_its_data`.

Any tester, reviewer or developer that this file credits was a model.
