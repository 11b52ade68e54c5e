# An HTTP import omitted Zarr 2 metadata beside zarr.json

**Found.** By the second tester of the transfers, retesting the fixes. An import of a migrated store from nginx lacked
`.zarray`, `.zgroup` and `.zattrs`, with status 0.

**Cause.** A directory with `zarr.json` was not asked for the hidden names.

**Fix.** It is asked too, which costs two more requests for each Zarr 3 group or array. A server that forbids dot files
still hides them.

**Test.** `test_import_sources.py`: `test_hidden_zarr_2_metadata_beside_zarr_json_is_imported`.

Any tester, reviewer or developer that this file credits was a model.
