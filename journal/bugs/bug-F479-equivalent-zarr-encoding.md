# F479: `save` refused chunks of an array whose metadata another task had only serialized again

**Found by** the retester of the transfers. A regression of [F451](bug-F451-chunks-saved-into-recreated-array.md). zarr 3 drops `"checksum": false` from a Zstd array of zarr 2 when it sets an attribute.

**Cause.** The codecs' JSON was compared literally.

**Fix.** A compressor whose decoder takes no parameter is compared by name. Of other codecs, null parameters and the defaults of Zarr 3 are left out.

**Test.** `tests/integration/test_save_array_encodings.py::test_encodings_are_compared_by_meaning`.

**Cost and limits.** Another codec that spells out a default in only one version still counts as different.

Any tester, reviewer or developer that this file credits was a model.
