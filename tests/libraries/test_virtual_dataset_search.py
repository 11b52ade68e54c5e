"""The search for virtual datasets' sources tells a mapping from raw data."""

import h5py
import numpy as np
import pytest

from pinch.tools.publisher import virtual_datasets

MOUNT_PATH = "/tmp/pinch-mounts-0/study-v1-0123456789ab"


@pytest.mark.parametrize("libver", ["earliest", "latest"])
@pytest.mark.parametrize("read_bytes", [5000, virtual_datasets.READ_BYTES])
@pytest.mark.parametrize("source_count", [0, 1, 2000])
def test_only_mappings_are_sources(tmp_path, monkeypatch, libver, read_bytes, source_count):
    monkeypatch.setattr(virtual_datasets, "READ_BYTES", read_bytes)
    rows = [(f"{MOUNT_PATH}/{'x' * length}", 1) for length in range(1, 80)]
    with h5py.File(path := tmp_path / "a.h5", "w", libver=libver) as file:
        file.attrs["note"] = "A string of variable length is in the global heap too."
        file["table"] = np.array(rows, [("path", "S128"), ("label", "i8")])
        layout = h5py.VirtualLayout((2000, 1), "i1")
        for index in range(source_count):
            layout[index] = h5py.VirtualSource(f"{MOUNT_PATH}/{index}.h5", "data", shape=(1,))
        file.create_virtual_dataset("virtual", layout)
    expected_sources = {("study", b"%d.h5" % index) for index in range(source_count)}
    assert set(virtual_datasets.iterate_mounted_sources(bytes(path))) == expected_sources
