# F721: an intact tar file is refused if it was copied sparsely

**Found by** a model. Its last member ended in a zero byte, as a small gzip file does. The fix of F288 caused it.

**Cause.** A download that stops in the last block before a hole leaves the same bytes and the same hole.

**A limit.** Comparing the hole's offset with the end of the data would accept that download. `--sha256` admits the file, as the error says. `tests/integration/test_import_archives.py::test_intact_tar_that_was_copied_with_holes_is_imported` shows it.
