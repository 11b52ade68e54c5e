"""`pinch save` into a Zarr array whose metadata a later version has rewritten."""

import json
import shlex

import pytest

from tests.integration.test_save import assert_refused, run_shell

ZARR_2 = {"dtype": "<f4", "chunks": [2]}
ZARR_3 = {"node_type": "array", "data_type": "float32"}
LITTLE_ENDIAN = {"name": "bytes", "configuration": {"endian": "little"}}
BIG_ENDIAN = {"name": "bytes", "configuration": {"endian": "big"}}


def create_files(name, metadata):
    return {f"array/{name}": json.dumps(metadata).encode(), "raw": b"0\n"}


def create_metadata_script(name, metadata):
    return f"printf %s {shlex.quote(json.dumps(metadata))} > array/{name}"


def create_arguments(version, output_directory, subdirectory):
    options = ["--from", output_directory / subdirectory, "--into", subdirectory] if subdirectory else []
    return [output_directory, version.dataset_name, *options]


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
    run_shell(cluster, version, output_directory := tmp_path / "output", "echo 1 > array/0")
    cluster.publish_files(files := create_files(name, metadata | {field: new_value}), version.dataset_name)
    if is_equivalent:
        cluster.run_pinch("save", output_directory, version.dataset_name)
        assert cluster.read_files(version.dataset_name) == files | {"array/0": b"1\n"}
    else:
        assert_refused(cluster, "encodes it differently", output_directory, version.dataset_name)


@pytest.mark.parametrize("subdirectory", ["array", "array/c"])
@pytest.mark.parametrize("data_type", ["float32", "int32"])
def test_subdirectory_is_saved_only_into_the_same_encoding(cluster, tmp_path, subdirectory, data_type):
    version, output_directory = cluster.publish_files(create_files("zarr.json", ZARR_3)), tmp_path / "output"
    run_shell(cluster, version, output_directory, "mkdir array/c; echo 1 > array/c/1")
    files = create_files("zarr.json", ZARR_3 | {"data_type": data_type, "shape": [4]})
    cluster.publish_files(files, version.dataset_name)
    arguments = create_arguments(version, output_directory, subdirectory)
    if data_type == "float32":
        cluster.run_pinch("save", *arguments)
        assert cluster.read_files(version.dataset_name) == files | {"array/c/1": b"1\n"}
    else:
        assert_refused(cluster, "encodes it differently", *arguments)


@pytest.mark.parametrize("chunk_script", ["true", "echo 1 > array/1"])
@pytest.mark.parametrize(
    ("subdirectory", "name", "own_metadata", "later_metadata"),
    [
        ("", "zarr.json", ZARR_3 | {"attributes": {"units": "mV"}}, ZARR_3 | {"data_type": "int32"}),
        ("", ".zattrs", {"units": "mV"}, {"scale_factor": 2}),
        ("array", ".zattrs", {"units": "mV"}, {"scale_factor": 2}),
    ],
)
def test_metadata_does_not_replace_that_of_later_chunks(
    cluster, tmp_path, subdirectory, chunk_script, name, own_metadata, later_metadata
):
    files = create_files(name, ZARR_3) if name == "zarr.json" else create_files(".zarray", ZARR_2)
    version, output_directory = cluster.publish_files(files), tmp_path / "output"
    run_shell(
        cluster, version, output_directory, f"{create_metadata_script(name, own_metadata)}; {chunk_script}"
    )
    later_files = files | create_files(name, later_metadata) | {"array/0": b"2\n"}
    cluster.publish_files(later_files, version.dataset_name)
    arguments = create_arguments(version, output_directory, subdirectory)
    assert_refused(cluster, "encodes it differently", *arguments, "--overwrite")


@pytest.mark.parametrize(("subdirectory", "name"), [("", "zarr.json"), ("", ".zattrs"), ("array", ".zattrs")])
def test_continued_output_may_change_the_encoding_again(cluster, tmp_path, subdirectory, name):
    files = create_files(name, ZARR_3) if name == "zarr.json" else create_files(".zarray", ZARR_2)
    version, output_directory = cluster.publish_files(files := files | {"array/0": b"0\n"}), tmp_path / "out"
    for scale_factor in (2, 3):
        attributes = {"scale_factor": scale_factor}
        metadata = ZARR_3 | {"attributes": attributes} if name == "zarr.json" else attributes
        run_shell(cluster, version, output_directory, create_metadata_script(name, metadata))
        cluster.run_pinch("save", *create_arguments(version, output_directory, subdirectory), "--overwrite")
        assert cluster.read_files(version.dataset_name) == files | create_files(name, metadata)
