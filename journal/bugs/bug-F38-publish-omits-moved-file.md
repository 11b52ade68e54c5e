# A part of an output directory lacked a file that the run had moved there

**Found.** By a review of the causes of other bugs. `publish OUTPUT/selected` and `save --from` exited with 0.

**Cause.** Patches and renames were checked only if the scan met `.pinch-overlay` itself.

**Fix.** A source, or a symlink's target, that contains or lies in such a path is refused unless the path is excluded.

**Test.** `tests/integration/test_save.py`: `test_part_of_an_output_directory_that_lacks_a_moved_file_is_refused`.
