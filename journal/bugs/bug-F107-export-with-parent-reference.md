# An export of a path with `..` mixed versions

**Found.** By the operator tester. `study@2/sub-01/raw/../array.zarr` kept a chunk of version 1.

**Cause.** The other manifests were searched for paths with `..`, which none has.

**Fix.** The path is resolved up to its last `..` first.

**Test.** `tests/integration/test_export_versions.py`: `test_path_with_a_parent_reference_replaces_the_earlier_version`.

Any tester, reviewer or developer that this file credits was a model.
