# F445: a saved HDF5 virtual dataset gave fill values

**Found by** the tester of the clients. Rank 2. A run stacked `{data}/sub-*/session.h5` in a virtual dataset, and was saved into its dataset. A run of the new version summed it to 0
instead of 1501500, with status 0. A regression of F48's fix: at 820a07a, `{data}` was the same for every version.

**Cause.** The file stores the path of the run's version. Nothing is there in a run of another version, no process of Pinch sees that lookup, and HDF5 fills a missing source.

**Fix.** `save` searches each HDF5 file of the result for a virtual dataset's mapping with a default mount path, and refuses it. The message names two remedies that give the right answer: relative source
paths, and a `--mount-path`. HDF5 also looks for a source's base name beside the file, so a source that will be there is accepted. A path in a log or an attribute is not a mapping.

| Rejected | Why |
| --- | --- |
| A symlink from the earlier version's path to the run's mount | That path would name two versions, which was F48 |
| Refusing any file that contains the path | Logs and provenance records do |

**Test.** `tests/libraries/test_saved_virtual_datasets.py`. The tester's script now ends with the refusal, and its control with `--mount-path` still gives 1501500.

**Cost.** One more scan of the result, and a read of each file's first 4 KiB (13 microseconds when cached) and of each HDF5 file (0.4 s for 512 MiB). A result that is only ever read
with `--with` of that exact version, by that user, gave the right answer and is refused too.

## `pinch publish`

**Fix.** A publish of an output directory, or of a part of one, makes the same check at the same cost. The test is `test_published_output_directory_has_the_sources_of_its_virtual_datasets`.

**Open.** From any other directory or a URL, it stores such a file as it is, and the sum is 0 instead of 6. The expected failure is `test_virtual_dataset_that_is_published_from_another_directory_finds_its_source`.

## Attempts

The check was applied to every local source. Publishing an unchanged 256 MiB HDF5 file again then read 292 MiB instead of 36, so each update of a study would read all of its recordings in one process.
It was not kept.

Then only the chunks that a publish reads anyway were searched for `/pinch-mounts-`, or for half of it at either end. Such a chunk's digest was not cached, and its file got the full check before the commit
(25 lines in five files). **It works for a local directory, but was too large to land.** With `pytest --runxfail`, the expected failure passed, and a repeated publish was refused too. In variants of that test:

- An import from a URL, here of a tar file, still stored the file, since the full check needs a local path.
- A publish into another dataset was refused, although such a file is right for readers that pass `--with` and that version.

Its refusal also comes only after the whole upload, and it does not see a chunk whose digest an earlier publish has cached.

## Every publish

**Fix.** The second attempt, for every kind of source: see [references.md](../references.md). The test is `tests/libraries/test_saved_references.py::test_publish_refuses_a_reference_to_a_path_of_pinch_each_time`.

Any tester, reviewer or developer that this file credits was a model.
