"""Lookahead follows a loop over the members of a large HDF5 group."""

import h5py
import numpy as np
import pytest

from pinch.policy.inference.engine import Engine
from pinch.policy.inference.source import BLOCK_BYTES, Read
from tests.support.index_simulation import DirectorySource
from tests.support.lookahead import run_loop

MEMBER_COUNT = 300
OPEN_FILE = """
import atexit, io, h5py
class ReportingFile(io.FileIO):
    def readinto(self, buffer):
        read(self.tell(), len(buffer), "trials.h5")
        return super().readinto(buffer)
file = h5py.File(ReportingFile({path!r}))
atexit.register(file.close)
names = list(file)
"""


def write_groups(file, index, data):
    file[f"trial_{index}/features"] = data
    file[f"trial_{index}/unread"] = data


def write_datasets(file, index, data):
    file[f"{index * 7919 % 1009:x}-take"] = data


def write_chunks(file, index, data):
    file.create_dataset(f"trial_{index:04}", data=data, chunks=(50_000,), compression="lzf")


@pytest.mark.parametrize(
    ("write_member", "loop"),
    [
        (write_groups, "for name in random.sample(names, 100): file[name]['features'][:]"),
        (
            write_groups,
            "for index in generator.permutation(300)[:100].copy(): file[f'trial_{index}/features'][:]",
        ),
        (write_datasets, "for name in random.sample(names, 100): file[name][:]"),
        (write_chunks, "for name in random.sample(names, 100): file[name][:]"),
    ],
)
def test_loop_over_members_is_forecast(tmp_path, write_member, loop):
    path, generator = tmp_path / "trials.h5", np.random.default_rng(0)
    with h5py.File(path, "w") as file:
        for index in range(MEMBER_COUNT):
            write_member(file, index, generator.integers(0, 256, generator.integers(150_000, 250_000), "u1"))
    source, sizes = OPEN_FILE.format(path=str(path)), {path.name: path.stat().st_size}
    listing = run_loop(source, sizes)
    outcome = run_loop(source + loop, sizes, Engine(DirectorySource(tmp_path), ()).add_reads)
    assert outcome.miss_count - listing.miss_count <= 30
    assert outcome.unused_share < 0.1


def test_headers_of_forecast_members_are_read_in_whole_blocks(tmp_path):
    with h5py.File(tmp_path / "trials.h5", "w") as file:
        for index in range(100):
            write_groups(file, index, np.zeros(50_000, "u1"))
        header_offset = h5py.h5o.get_info(file["trial_0"].id).addr
    size, source = (tmp_path / "trials.h5").stat().st_size, DirectorySource(tmp_path)
    engine = Engine(source, ())
    engine.add_reads([Read("trials.h5", size, 0, size, 0, False)])
    [(_, (target, _))] = engine.add_reads([Read("trials.h5", size, header_offset, 512, 0, False)])
    source.read_extents.clear()
    assert len(list(target.map_cells([(40,), (70,)]))) == 2
    assert {(offset % BLOCK_BYTES, length) for _, offset, length in source.read_extents} == {(0, BLOCK_BYTES)}


def test_large_dataset_in_a_large_group_is_a_target(tmp_path):
    with h5py.File(tmp_path / "probes.h5", "w") as file:
        for index in range(100):
            file[f"probe_{index}"] = np.zeros(1 << 21 if index == 50 else 1, "u1")
        header_offset, data_offset = (
            h5py.h5o.get_info(file["probe_50"].id).addr,
            file["probe_50"].id.get_offset(),
        )
    size, engine = (tmp_path / "probes.h5").stat().st_size, Engine(DirectorySource(tmp_path), ())
    engine.add_reads([Read("probes.h5", size, 0, size, 0, False)])
    reads = [
        Read("probes.h5", size, *item, 0, False)
        for item in ((header_offset, 512), (data_offset + 1000, 65536))
    ]
    assert [target.name for _, (target, _) in engine.add_reads(reads)] == ["//*", "/probe_50"]
