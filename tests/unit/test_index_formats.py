"""The decoders of array files and tables, on valid, malformed and hostile content."""

import json
import pickle
from pathlib import Path

import h5py
import numpy as np
import pytest
import zarr

from pinch.policy.inference.catalog import Catalog
from pinch.policy.inference.engine import Engine
from pinch.policy.inference.source import Read
from tests.support.index_simulation import DirectorySource

VALUES = np.arange(1000) ** 2
LABELS = np.resize(["left", "right", "é"], 1000)

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


class CreatesFile:
    """Unpickling it creates a file."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return Path.touch, (self.path,)


def create_whole_read(directory, path):
    size = (directory / path).stat().st_size
    return Read(path, size, 0, size, 0, False)


def decode_columns(directory, *paths):
    """Return each column's values, after the analysis has read these files whole."""
    catalog = Catalog(DirectorySource(directory))
    for path in paths:
        list(catalog.locate_reads(catalog.get_owner_path(path), [create_whole_read(directory, path)]))
    return [column.read_values(0, column.row_count).tolist() for column in catalog.list_columns()]


def encode_labels(labels):
    return [label.encode() for label in labels]


@pytest.mark.parametrize(
    ("array", "expected"),
    [
        (VALUES.astype(">u4"), [VALUES]),
        (np.stack([VALUES, -VALUES], axis=1), [VALUES, -VALUES]),
        (np.asfortranarray(np.stack([VALUES, -VALUES], axis=1)), [VALUES, -VALUES]),
        (np.rec.fromarrays([VALUES / 2, LABELS]), [VALUES / 2, encode_labels(LABELS)]),
        (np.zeros((100, 100)), []),
    ],
)
def test_npy_columns(tmp_path, array, expected):
    np.save(tmp_path / "index.npy", array)
    assert decode_columns(tmp_path, "index.npy") == list(map(list, expected))


@pytest.mark.parametrize(
    "text",
    [
        "onset\ttype\n1.5\ta b\n2\tc\nn/a\tc\n4\ta b\n",
        '\ufeffonset,type\r\n# comment\r\n1.5,"a b"\r\n2,c\r\n\r\n,c\r\n4, a b',
        "Session 3; mouse 7\nonset,type\ns,\n1.5,a b\n2,c\n,c\n4,a b\n",
        "Trials, day 1;\nonset;type\n[s];-\n1,5;a b\n2;c\n;c\n4,0;a b\n",
        'onset,type\n"1,5",a b\n2,c\n,c\n4,a b\n',
        "1,5\ta b\n2\tc\nNA\tc\n4\ta b\n",
    ],
)
def test_text_columns(tmp_path, text):
    (tmp_path / "events.csv").write_bytes(text.encode())
    onsets, labels = decode_columns(tmp_path, "events.csv")
    np.testing.assert_equal(onsets, [1.5, 2, np.nan, 4])
    assert labels == [b"a b", b"c", b"c", b"a b"]


@pytest.mark.parametrize(
    ("header", "expected"),
    [("onset\n", [[1.5] * 8]), ("title\nstart,stop\n", [[1] * 8, [5] * 8]), ("", [[1] * 8, [5] * 8])],
)
def test_header_distinguishes_decimal_commas_from_delimiters(tmp_path, header, expected):
    (tmp_path / "events.csv").write_text(header + "1,5\n" * 8)
    assert decode_columns(tmp_path, "events.csv") == expected


def test_text_without_header(tmp_path):
    np.savetxt(tmp_path / "events.txt", np.stack([VALUES, -VALUES], axis=1))
    assert decode_columns(tmp_path, "events.txt") == [list(VALUES), list(-VALUES)]


@pytest.mark.parametrize("options", [{}, {"chunks": (64,), "compression": "gzip", "shuffle": True}])
def test_hdf5_columns(tmp_path, options):
    with h5py.File(tmp_path / "index.h5", "w") as file:
        file.create_dataset("group/a", data=VALUES, **options)
        file.create_dataset("group/b", data=LABELS.astype(object), **options)
    assert decode_columns(tmp_path, "index.h5") == [list(VALUES), encode_labels(LABELS)]


@pytest.mark.parametrize(
    "options",
    [
        {"zarr_format": 2},
        {"zarr_format": 2, "order": "F", "chunk_key_encoding": {"name": "v2", "separator": "/"}},
        {"compressors": [zarr.codecs.GzipCodec(), zarr.codecs.Crc32cCodec()]},
        {"compressors": zarr.codecs.BloscCodec(), "shards": (600, 2)},
    ],
)
def test_zarr_columns(tmp_path, options):
    matrix = np.stack([VALUES, -VALUES, VALUES + 1], axis=1)
    zarr.create_array(tmp_path / "index", data=matrix, chunks=(300, 2), **options)
    chunk = max(path for path in tmp_path.rglob("*0") if path.is_file())
    assert decode_columns(tmp_path, str(chunk.relative_to(tmp_path))) == matrix.T.tolist()


def test_zarr_text_column(tmp_path):
    zarr.create_array(tmp_path / "index", shape=(1000,), dtype=str)[:] = LABELS
    assert decode_columns(tmp_path, "index/c/0") == [encode_labels(LABELS)]


def test_pickles_are_not_loaded(tmp_path):
    marker = tmp_path / "marker"
    np.save(tmp_path / "index.npy", np.array([CreatesFile(marker)] * 8))
    (tmp_path / "array").mkdir()
    (tmp_path / "array/0").write_bytes(pickle.dumps(CreatesFile(marker)))
    metadata = {"shape": [8], "chunks": [8], "dtype": "|O", "order": "C", "compressor": None}
    (tmp_path / "array/.zarray").write_text(json.dumps(metadata | {"filters": [{"id": "pickle"}]}))
    assert np.isnan(decode_columns(tmp_path, "index.npy", "array/0")).all()
    assert not marker.exists()


def test_hdf5_references_to_other_files_are_not_followed(tmp_path):
    VALUES.tofile(tmp_path / "outside.bin")
    with h5py.File(tmp_path / "outside.h5", "w") as file:
        file["values"] = VALUES
    with h5py.File(tmp_path / "index.h5", "w") as file:
        file["link"] = h5py.ExternalLink(tmp_path / "outside.h5", "values")
        file.create_dataset("external", (1000,), VALUES.dtype, external=str(tmp_path / "outside.bin"))
        layout = h5py.VirtualLayout((1000,), VALUES.dtype)
        layout[:] = h5py.VirtualSource(str(tmp_path / "outside.h5"), "values", (1000,))
        file.create_virtual_dataset("virtual", layout)
    assert decode_columns(tmp_path, "index.h5") == []


def test_hdf5_data_that_the_analysis_has_not_read_is_not_fetched(tmp_path):
    with h5py.File(tmp_path / "session.h5", "w") as file:
        file["near"] = VALUES
        file["padding"] = np.zeros((1000, 1000), np.int16)
        file["far"] = VALUES
    source = DirectorySource(tmp_path)
    catalog = Catalog(source)
    list(catalog.locate_reads("session.h5", [create_whole_read(tmp_path, "session.h5")._replace(length=512)]))
    assert [column.name for column in catalog.list_columns()] == ["/near:"]
    assert max(offset for _, offset, _ in source.read_extents) < 1 << 16


@pytest.mark.parametrize("name", ["index.npy", "index.tsv", "index/zarr.json", "index/c/0"])
def test_corrupt_index_leaves_other_indexes_usable(tmp_path, name):
    generator = np.random.default_rng(0)
    rows = np.sort(generator.choice(20_000, 100, replace=False))
    np.save(tmp_path / "rows.npy", rows)
    np.lib.format.open_memmap(tmp_path / "data.npy", "w+", np.uint8, (20_000, 1000))
    np.save(tmp_path / "index.npy", VALUES[:100])
    (tmp_path / "index.tsv").write_text("a\tb\n" + "1\tx\n2\ty\n" * 50)
    zarr.create_array(tmp_path / "index", data=VALUES[:100])
    content = (tmp_path / name).read_bytes()
    for _ in range(20):
        corrupt = bytearray(content[: generator.integers(len(content) // 2, 2 * len(content))])
        for index in generator.integers(0, min(len(corrupt), 128), 3):
            corrupt[index] = generator.integers(256)
        (tmp_path / name).write_bytes(corrupt)
        reads = [
            create_whole_read(tmp_path, path) for path in ("rows.npy", "index.npy", "index.tsv", "index/c/0")
        ]
        reads += [Read("data.npy", 20_000_128, 128 + 1000 * int(row), 1000, 0, False) for row in rows[:10]]
        engine = Engine(DirectorySource(tmp_path))
        locations = engine.add_reads(reads)
        assert [position for _, (_, position) in locations] == [
            (1000 * row, 1000 * row + 1000) for row in rows[:10]
        ]
        values = {
            column.path: column.read_values(0, min(column.row_count, 100)) for column in engine.list_columns()
        }
        assert values["rows.npy"].tolist() == rows.tolist()


@pytest.mark.parametrize("shape", [(400_000,), (4000, 100)])
def test_leaves_of_a_chunk_index_are_fetched_together(tmp_path, shape):
    """A vector is also a column, so the root of its index is cached before its chunks are listed."""
    with h5py.File(tmp_path / "data.h5", "w") as file:
        dataset = file.create_dataset("data", data=np.ones(shape), chunks=(shape[0] // 1000, *shape[1:]))
        offset = dataset.id.get_chunk_info(0).byte_offset
    source, size, batch_sizes = DirectorySource(tmp_path), (tmp_path / "data.h5").stat().st_size, []
    read_many = source.read_many
    source.read_many = lambda extents: batch_sizes.append(len(extents)) or read_many(extents)
    reads = [Read("data.h5", size, 0, 1 << 18, 0, False), Read("data.h5", size, offset, 1 << 14, 0, False)]
    assert list(Catalog(source).locate_reads("data.h5", reads))
    assert len(batch_sizes) == 1
    assert batch_sizes[0] >= 1000 // 64


@pytest.mark.parametrize(("file_count", "expected_column_count"), [(1, 1), (3, 0)])
def test_series_of_large_text_files_is_not_parsed(tmp_path, file_count, expected_column_count):
    paths = [f"pose-{index}.csv" for index in range(file_count)]
    for path in paths:
        (tmp_path / path).write_text("x\n" + "1234567.125\n" * 100_000)
    assert len(decode_columns(tmp_path, *paths)) == expected_column_count
