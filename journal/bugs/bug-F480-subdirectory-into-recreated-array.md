# F480: with `--from` and `--into`, `save` put chunks into a recreated Zarr array

**Found by** the retester of the transfers, as a variant of [F451](bug-F451-chunks-saved-into-recreated-array.md). Its lead reproduced too: if the run had set an attribute, `--overwrite` put the old metadata over a later version's chunks.

**Cause.** Encodings were compared only for a whole output directory, and only if the save inherited the metadata.

**Fix.** They are also compared for a subdirectory that is put at its own path. Metadata that the save writes must have the latest version's encoding, if that differs from the run's version and chunks written since would stay.

**Test.** `tests/integration/test_save_array_encodings.py`: `test_subdirectory_is_saved_only_into_the_same_encoding` and `test_metadata_does_not_replace_that_of_later_chunks`.

**Cost and limits.** Only an array with a changed encoding is listed. Chunks that `--into` puts at another path are not compared, nor is metadata that the save writes after the run's version is deleted.

Any tester, reviewer or developer that this file credits was a model.
