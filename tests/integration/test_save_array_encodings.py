"""`pinch save` into a Zarr array whose metadata a later version has rewritten."""

import json
import math
import shlex

import pytest

from tests.support.saves import assert_refused, run_successfully

ZARR_2 = {"dtype": "<f4", "chunks": [2]}
ZARR_3 = {"node_type": "array", "data_type": "float32"}
LITTLE_ENDIAN = {"name": "bytes", "configuration": {"endian": "little"}}
BIG_ENDIAN = {"name": "bytes", "configuration": {"endian": "big"}}


def create_files(name, metadata):
    return {f"array/{name}": json.dumps(metadata).encode(), "raw": b"0\n"}


def create_metadata_script(name, metadata):
    return f"printf %s {shlex.quote(json.dumps(metadata))} > array/{name}"


@pytest.mark.parametrize(
    ("field", "old_value", "new_value", "is_equivalent"),
    [
        ("compressor", {"id": "zstd", "level": 3, "checksum": False}, {"id": "zstd", "level": 3}, True),
        ("compressor", {"id": "blosc", "clevel": 5}, {"id": "blosc", "clevel": 5, "typesize": 4}, True),
        ("compressor", {"id": "zstd", "level": 3}, {"id": "zlib", "level": 3}, False),
        ("filters", [{"id": "delta", "astype": None}], [{"id": "delta"}], True),
        ("filters", [{"id": "delta", "astype": "<i2"}], [{"id": "delta", "astype": "<i4"}], False),
        ("codecs", [{"name": "bytes"}, "crc32c"], [LITTLE_ENDIAN, {"name": "crc32c"}], True),
        ("codecs", [LITTLE_ENDIAN], [BIG_ENDIAN], False),
        ("fill_value", 0, -1, False),
        ("fill_value", 0, 0.0, True),
        ("attributes", {"_FillValue": -9999}, {"_FillValue": -32768}, False),
        ("attributes", {"units": "days since 2000-01-01"}, {"units": "days since 2020-01-01"}, False),
        ("attributes", {"missing_value": math.nan}, {"missing_value": math.nan, "note": "new"}, True),
        (
            "chunk_key_encoding",
            {"name": "default"},
            {"name": "default", "configuration": {"separator": "/"}},
            True,
        ),
        (
            "chunk_key_encoding",
            {"name": "default"},
            {"name": "default", "configuration": {"separator": "."}},
            False,
        ),
    ],
)
def test_encodings_are_compared_by_meaning(cluster, tmp_path, field, old_value, new_value, is_equivalent):
    name, metadata = (".zarray", ZARR_2) if field in ("compressor", "filters") else ("zarr.json", ZARR_3)
    version = cluster.publish_files(create_files(name, metadata | {field: old_value}))
    run_successfully(cluster, version, output_directory := tmp_path / "output", "echo 1 > array/0")
    cluster.publish_files(files := create_files(name, metadata | {field: new_value}), version.dataset_name)
    if is_equivalent:
        cluster.run_pinch("save", output_directory, version.dataset_name, "array/0")
        assert cluster.read_files(version.dataset_name) == files | {"array/0": b"1\n"}
    else:
        assert_refused(cluster, "encodes it differently", output_directory, version.dataset_name, "array/0")


@pytest.mark.parametrize("in_results", [False, True])
@pytest.mark.parametrize("data_type", ["float32", "int32"])
def test_subdirectory_is_saved_only_into_the_same_encoding(cluster, tmp_path, in_results, data_type):
    version, output_directory = cluster.publish_files(create_files("zarr.json", ZARR_3)), tmp_path / "output"
    run_successfully(
        cluster, version, output_directory, "put 1 1" if in_results else "put 1 array/c/1", in_results
    )
    files = create_files("zarr.json", ZARR_3 | {"data_type": data_type, "shape": [4]})
    cluster.publish_files(files, version.dataset_name)
    arguments = [output_directory, version.dataset_name, *["--into"] * in_results, "array/c"]
    if data_type == "float32":
        cluster.run_pinch("save", *arguments)
        assert cluster.read_files(version.dataset_name) == files | {"array/c/1": b"1\n"}
    else:
        assert_refused(cluster, "encodes it differently", *arguments)


@pytest.mark.parametrize("chunk_script", ["true", "echo 1 > array/1"])
@pytest.mark.parametrize(
    ("name", "own_metadata", "later_metadata"),
    [
        ("zarr.json", ZARR_3 | {"attributes": {"units": "mV"}}, ZARR_3 | {"data_type": "int32"}),
        (".zattrs", {"units": "mV"}, {"scale_factor": 2}),
    ],
)
def test_metadata_does_not_replace_that_of_later_chunks(
    cluster, tmp_path, chunk_script, name, own_metadata, later_metadata
):
    files = create_files(name, ZARR_3) if name == "zarr.json" else create_files(".zarray", ZARR_2)
    version, output_directory = cluster.publish_files(files), tmp_path / "output"
    run_successfully(
        cluster, version, output_directory, f"{create_metadata_script(name, own_metadata)}; {chunk_script}"
    )
    later_files = files | create_files(name, later_metadata) | {"array/0": b"2\n"}
    cluster.publish_files(later_files, version.dataset_name)
    arguments = [output_directory, version.dataset_name, "--replace"]
    assert_refused(cluster, "encodes it differently", *arguments, f"array/{name}", "array/1")
    cluster.run_pinch("save", *arguments, "array")
    assert "array/0" not in cluster.read_files(version.dataset_name)


@pytest.mark.parametrize("name", ["zarr.json", ".zattrs"])
def test_continued_output_may_change_the_encoding_again(cluster, tmp_path, name):
    files = create_files(name, ZARR_3) if name == "zarr.json" else create_files(".zarray", ZARR_2)
    version, output_directory = cluster.publish_files(files := files | {"array/0": b"0\n"}), tmp_path / "out"
    for scale_factor in (2, 3):
        attributes = {"scale_factor": scale_factor}
        metadata = ZARR_3 | {"attributes": attributes} if name == "zarr.json" else attributes
        run_successfully(cluster, version, output_directory, create_metadata_script(name, metadata))
        cluster.run_pinch("save", output_directory, version.dataset_name, f"array/{name}", "--replace")
        assert cluster.read_files(version.dataset_name) == files | create_files(name, metadata)


@pytest.mark.parametrize(("marker", "type_field"), [(".zarray", "dtype"), ("zarr.json", "data_type")])
@pytest.mark.parametrize("change", ["type", "scale", "removal", "shape"])
def test_chunks_are_saved_only_into_an_array_with_the_same_encoding(
    cluster, tmp_path, marker, type_field, change
):
    def create_files(data_type, length, attributes):
        metadata = {type_field: data_type, "shape": [length], "padding": "x" * 1000 * length}
        if marker == "zarr.json":
            return {"array/zarr.json": json.dumps(metadata | {"attributes": attributes}).encode()}
        return {
            "array/.zarray": json.dumps(metadata).encode(),
            "array/.zattrs": json.dumps(attributes).encode(),
        }

    version = cluster.publish_files(create_files("f4", 1, {}) | {"raw": bytes(20_000), "a": b"", "b": b""})
    name, output_directory = version.dataset_name, tmp_path / "output"
    run_successfully(cluster, version, output_directory, "echo 1 > array/0")
    files = {
        "type": create_files("i4", 1, {}),
        "scale": create_files("f4", 1, {"scale_factor": 2}),
        "removal": {},
        "shape": create_files("f4", 3, {"note": "longer"}),
    }[change] | {"raw": bytes(20_000), "a": b"", "b": b""}
    cluster.publish_files(files, name)
    if change == "shape":
        cluster.run_pinch("save", output_directory, name, "array/0")
        assert cluster.read_files(name) == files | {"array/0": b"1\n"}
    else:
        assert_refused(cluster, "encodes it differently", output_directory, name, "array/0", "--replace")
