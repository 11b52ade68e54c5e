# Four smaller faults of a publish

**Found.** By the user tester. Retry messages printed a signed URL's query. `zip://` turned a symlink into a file. A key that
ends in `?versionId=null` got another object's bytes. `--base NAME@TAG` in a run followed a moved tag.

**Cause.** fsspec logs whole URLs, describes every member of an archive as a file, and parses keys. The publish resolved the
tag itself.

**Fix.** That logger is off, and Pinch makes its own HTTP requests. Links and special files in archives, such keys, and
caching URLs are refused. The run's agent resolves the tag.

**Test.** `tests/integration/test_import_sources.py`: `test_retries_print_no_signature`,
`test_symlink_in_an_archive_is_refused` and `test_ambiguous_keys_are_not_misread`. `tests/integration/test_save.py`:
`test_base_tag_is_resolved_once_in_a_run`.

Any tester, reviewer or developer that this file credits was a model.
