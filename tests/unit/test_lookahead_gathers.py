"""Gathers from mapped arrays, which are decoded from their operands on the stack."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.inference.protocol import MAX_FORECAST_EXTENTS
from pinch.policy.inference.source import Read
from pinch.worker.lookahead import gathers
from pinch.worker.lookahead.gathers import Gathers
from pinch.worker.lookahead.memory import PAGE_BYTES, get_cached_page
from tests.support.lookahead import run_loop
from tests.unit.test_lookahead_stacks import open_memory

SHAPE, HEADER_BYTES = (4000, 3, 8192), 3 * PAGE_BYTES + 128
FILE_BYTES = HEADER_BYTES + 4 * int(np.prod(SHAPE))
GENERATOR = np.random.default_rng(0)
ROWS = GENERATOR.permutation(SHAPE[0])[:200].copy()
MASK = GENERATOR.random(SHAPE[:2]) < 0.02


def map_file(directory, name="signal.bin"):
    """The file is sparse."""
    with open(directory / name, "wb") as file:
        file.truncate(FILE_BYTES)
    return np.memmap(directory / name, "f4", "r", HEADER_BYTES, SHAPE)


def list_element_offsets(index):
    """Let NumPy apply `index` to the coordinates."""
    coordinates = [np.broadcast_to(axis, SHAPE)[index] for axis in np.indices(SHAPE, sparse=True)]
    return HEADER_BYTES + 4 * np.ravel_multi_index(coordinates, SHAPE).ravel()


def create_fault(offset, path="signal.bin", is_missed=True):
    offset = int(offset) // PAGE_BYTES * PAGE_BYTES
    return Read(path, FILE_BYTES, offset, PAGE_BYTES, threading.get_native_id(), False, is_missed)


def list_blocks(forecasts):
    return [
        (path, block)
        for forecast in forecasts
        for path, offset, length in forecast.extents
        for block in range(offset // BLOCK_BYTES, (offset + length) // BLOCK_BYTES)
    ]


@pytest.fixture
def follower(monkeypatch):
    monkeypatch.setattr(gathers, "LEARNING_MISS_COUNT", 0)
    memory = open_memory(os.getpid())
    return Gathers(SimpleNamespace(get_pid=int, get_memory=lambda pid: memory))


def report_reads(follower, reads, is_explained=False):
    """This thread's stack is stable while it waits for the other."""
    get_cached_page.cache_clear()
    with ThreadPoolExecutor(1) as pool:
        others = pool.submit(follower.filter_reads, reads).result()
        pool.submit(follower.start_gathers, [] if is_explained else [threading.get_native_id()]).result()
    return others


def hold_operands(array, index, follower, reads, is_explained=False):
    """Its frame starts like that of `memmap.__getitem__`."""
    return report_reads(follower, reads, is_explained)


@pytest.mark.parametrize(
    "index",
    [
        ROWS,
        ROWS.astype(">u2")[::-2],
        ROWS - SHAPE[0],
        ROWS.tolist(),
        (ROWS, 1, slice(13)),
        (ROWS, np.int64(2), None, slice(100, 7000, 3)),
        (ROWS[:50, None] // 2 + np.arange(4), 0, 5),
        (ROWS, ROWS % 3, ROWS),
        (slice(7, None, 40), ..., [1, 2, 3]),
        (slice(None, None, 50), [2], slice(8)),
        MASK[:, 0],
        MASK,
    ],
)
def test_first_miss_forecasts_the_blocks_of_a_subscript(tmp_path, follower, index):
    offsets = list_element_offsets(index)
    hold_operands(map_file(tmp_path), index, follower, [create_fault(offsets[0])])
    expected = {("signal.bin", block) for block in np.unique(offsets // BLOCK_BYTES).tolist()}
    assert set(list_blocks(follower.take_forecasts())) == expected


@pytest.mark.parametrize(
    "index", [slice(0, 100), 0, (0, 0, 0), ROWS + SHAPE[0], ROWS * 1.0, "text", MASK[1:]]
)
def test_other_operands_give_no_forecast(tmp_path, follower, index):
    faults = [create_fault(HEADER_BYTES), create_fault(list_element_offsets(ROWS)[0])]
    array = map_file(tmp_path)
    for fault in faults:
        assert hold_operands(array, index, follower, [fault]) == [fault]
    assert not follower.take_forecasts()


def test_strided_view_is_forecast_unless_it_moves_regularly(tmp_path, follower):
    array = map_file(tmp_path)
    for row, is_forecast in [(70, True), (10, True), (20, True), (30, False), (5, True)]:
        index = slice(row, None, 40), 1, slice(100)
        offsets = list_element_offsets(index)
        hold_operands(array[index], None, follower, [create_fault(offsets[0])])
        expected = np.unique(offsets // BLOCK_BYTES).tolist() * is_forecast
        assert [block for _, block in list_blocks(follower.take_forecasts())] == expected


def test_read_of_another_file_gives_no_forecast(tmp_path, follower):
    fault = create_fault(list_element_offsets(ROWS)[0], "other.bin")
    hold_operands(map_file(tmp_path), ROWS, follower, [fault])
    assert not follower.take_forecasts()


def test_rows_whose_pages_are_mapped_are_omitted(tmp_path, follower):
    array, rows = map_file(tmp_path), np.arange(0, SHAPE[0], 100)  # Beyond the kernel's fault-around.
    assert not array[rows[1::2], 0, 0].any()
    offsets = list_element_offsets((rows, 0, 0))
    hold_operands(array, (rows, 0, 0), follower, [create_fault(offsets[0])])
    assert [block for _, block in list_blocks(follower.take_forecasts())] == list(offsets[::2] // BLOCK_BYTES)


def test_mapped_pages_beyond_the_horizon_are_forecast(tmp_path, follower, monkeypatch):
    monkeypatch.setattr(gathers, "PRESENCE_HORIZON", 5)
    array, rows = map_file(tmp_path), np.arange(0, SHAPE[0], 100)
    assert not array[rows[1::2], 0, 0].any()
    blocks = (list_element_offsets((rows, 0, 0)) // BLOCK_BYTES).tolist()
    hold_operands(array, (rows, 0, 0), follower, [create_fault(blocks[0] * BLOCK_BYTES + HEADER_BYTES)])
    assert [block for _, block in list_blocks(follower.take_forecasts())] == blocks[:10:2] + blocks[10:]


def test_long_gather_is_forecast_as_the_reader_advances(tmp_path, follower):
    index = GENERATOR.permutation(SHAPE[0]), 0, 0
    array, offsets, blocks = map_file(tmp_path), list_element_offsets(index), set()
    for rank, offset in enumerate(offsets[::10]):
        is_missed = ("signal.bin", offset // BLOCK_BYTES) not in blocks
        assert is_missed == (rank == 0)
        hold_operands(array, index, follower, [create_fault(offset, is_missed=is_missed)])
        blocks.update(list_blocks(follower.take_forecasts()))
        assert len(blocks) <= 10 * rank + 2 * MAX_FORECAST_EXTENTS


def test_list_of_views_is_forecast_instead_of_the_arguments_below_it(tmp_path, follower):
    def concatenate_views(array, rows, other):
        views = [(other if row % 2 else array)[row : row + 1 + row % 3] for row in rows]
        hold_operands(views, None, follower, [create_fault(HEADER_BYTES + rows[0] * array.strides[0])])

    rows = np.array([10, 501, 302, 1003, 704])
    concatenate_views(map_file(tmp_path), rows, map_file(tmp_path, "other.bin"))
    expected = {
        ("other.bin" if row % 2 else "signal.bin", block)
        for row in rows
        for block in np.unique(list_element_offsets(slice(row, row + 1 + row % 3)) // BLOCK_BYTES).tolist()
    }
    assert set(list_blocks(follower.take_forecasts())) == expected


def test_cursors_learn_from_the_first_misses_and_keep_what_they_explain(tmp_path, follower, monkeypatch):
    monkeypatch.setattr(gathers, "LEARNING_MISS_COUNT", 2)
    array, forecasts = map_file(tmp_path), []
    for rows, is_explained in zip(ROWS.reshape(5, -1), [False, False, False, True, False], strict=True):
        first, *others = map(create_fault, list_element_offsets((rows, 0, 0)))
        assert hold_operands(array, (rows, 0, 0), follower, [first], is_explained) == [first]
        forecasts.append(follower.take_forecasts())
        assert report_reads(follower, others, is_explained=True) == others
    assert list(map(len, forecasts)) == [0, 0, 1, 0, 1]
    assert forecasts[4][0].replaced_ids == [forecasts[2][0].forecast_id]


def test_long_gather_with_mapped_pages_is_hidden_from_cursors(tmp_path, follower):
    array, rows = map_file(tmp_path), np.sort(ROWS)
    assert not array[rows[100:], 0, 0].any()
    first, *others = list_element_offsets((rows[:50], 0, 0))
    hold_operands(array, (rows, 0, 0), follower, [create_fault(first)], is_explained=True)
    assert follower.take_forecasts()
    assert not report_reads(follower, [create_fault(offset, is_missed=False) for offset in others])
    assert not hold_operands(array, (rows[:120], 0, 0), follower, [create_fault(first)])


def test_gathers_that_no_sequence_explains_miss_once_each(tmp_path):
    map_file(tmp_path)
    source = f"""
        array = np.memmap("{tmp_path}/signal.bin", "u1", "r", shape=(60, 100, 65536))
        def gather(array, index):
            for outer, inner in zip(*index):
                read(65536 * (100 * outer + inner), 4096)
        for _ in range(10):
            gather(array, (generator.integers(60, size=30), generator.integers(100, size=30)))
    """
    assert run_loop(source).miss_count <= gathers.LEARNING_MISS_COUNT + 10
