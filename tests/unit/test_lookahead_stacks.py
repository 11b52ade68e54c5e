"""Lookahead reads the positions of loops from the stacks of CPython, and needs no scan of memory for them."""

import ctypes
import os
import subprocess
import sys

import numpy as np
import pytest

from pinch.policy.inference.targets import ContiguousArray
from pinch.worker.ipc.memory_access import pin_process
from pinch.worker.lookahead import search, segments, stacks
from pinch.worker.lookahead.cursor import Column, Cursor
from pinch.worker.lookahead.mapping import AxisMap, Sample
from pinch.worker.lookahead.memory import ProcessMemory, get_cached_page
from pinch.worker.lookahead.search_budget import PassKind, SearchBudget
from pinch.worker.lookahead.sequences import Sequence
from pinch.worker.lookahead.spaces import ByteSpace
from pinch.worker.lookahead.steps import Grouping, Step, StepHistory
from tests.support.lookahead import run_loop

FILE_SIZES = {f"songs/day-{day}.wav": 50_000_000 for day in range(12)}
FILE_SIZES |= {f"sub-{number:03}/rest.eeg": 4_000_000 for number in range(40)}
NESTED_LOOPS = """
import sys, threading
class Dataset:
    def __init__(self): self.rows = list(range(1000, 1077))
def iterate_rows():
    for _, (row, _) in enumerate(zip([5, 7, 9, 11], "abcd")):
        yield row
def read_rows(dataset):
    for start in range(3, 100, 7):
        for row in iterate_rows():
            if (start, row) == (24, 9):
                print(id(dataset.rows), flush=True)
                sys.stdin.read()
threading.Thread(target=read_rows, args=(Dataset(),)).start()
"""


def open_memory(pid):
    get_cached_page.cache_clear()
    with pin_process(pid) as directory:
        return ProcessMemory(pid, directory, lambda: os.open(f"/proc/{pid}/mem", os.O_RDONLY))


@pytest.fixture
def without_scans(monkeypatch):
    def fail_scan(memory):
        pytest.fail(f"the memory of process {memory.pid} was scanned")

    for module in (search, segments):
        monkeypatch.setattr(module, "list_segments", fail_scan)


@pytest.fixture
def space():
    return ByteSpace(ContiguousArray("signal.bin", "", 0, (1 << 20, 384), 2).locate(0, 1)[0][0])


def test_loops_and_objects_of_another_thread_are_found():
    command = [sys.executable, "-c", NESTED_LOOPS]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        rows_address = int(process.stdout.readline())
        memory = open_memory(process.pid)
        indexes = {
            (loop.step, loop.stop, index) for loop, index in stacks.read_loop_indexes(memory)[0].items()
        }
        assert {(7, 101, 3), (1, 0, 2)} <= indexes
        assert any(rows_address in group for group in stacks.iterate_reachable_groups(memory))


def test_iterator_of_a_malformed_type_is_not_read(monkeypatch):
    fake_type = np.zeros(64, np.int64)
    fake_type[[1, 4, 28]] = id(type), 1 << 40, 1  # Its type, its size and its function `__next__`.
    fake_object = (ctypes.c_int64 * 8)(1, fake_type.ctypes.data)
    memory, load_word, addresses = open_memory(os.getpid()), ProcessMemory.load_word, []

    def load_counted_word(self, address):
        addresses.append(address)
        assert len(addresses) < 100
        return load_word(self, address)

    monkeypatch.setattr(stacks, "iterate_thread_roots", lambda memory: [[ctypes.addressof(fake_object)]])
    monkeypatch.setattr(ProcessMemory, "load_word", load_counted_word)
    assert stacks.get_object_layout(memory, ctypes.addressof(fake_object)).is_iterator
    assert stacks.read_loop_indexes(memory)[0] == {}


@pytest.mark.parametrize(
    ("loop", "max_miss_count"),
    [
        ("for row in draw_rows(): read(770 * row)", 3),
        ("for row in range(5, 1_000_000, 3001): read(770 * row)", 4),
        ("rows = draw_rows()\nfor index in range(len(rows)): read(770 * rows[index])", 3),
        ("for _ in range(20):\n    for row in draw_rows(5): read(770 * row)", 3 + 20),
        (
            "for _ in range(8):\n    for pair in draw_rows(40).reshape(-1, 2):\n"
            "        for row in pair: read(770 * row)",
            4 + 8,
        ),
    ],
)
def test_loop_is_found_without_a_scan(without_scans, loop, max_miss_count):
    assert run_loop(loop).miss_count <= max_miss_count


def test_groups_of_a_data_frame_cost_one_miss_each(without_scans):
    outcome = run_loop("""
        import pandas as pd
        trials = pd.DataFrame({"kind": np.arange(120) % 12, "time": draw_rows(120) / 7})
        for _, group in trials.groupby("kind"):
            for trial in group.itertuples(): read(trial.time * 7 * 770)
    """)
    assert outcome.miss_count <= 3 + 12


def test_loop_that_skips_most_values_is_found():
    assert run_loop("for row in draw_rows(2400):\n    if row % 8 == 0: read(770 * row)").miss_count <= 15


def test_records_that_are_grouped_by_file_miss_only_in_the_first_two(without_scans):
    loop = """
        records = [(f"songs/day-{day}.wav", row / 7) for day in range(12) for row in np.sort(draw_rows(25))]
        for path, time in records: read(time * 7 * 48, 30_000, path)
    """
    outcome = run_loop(loop, FILE_SIZES)
    assert outcome.miss_count <= 6
    assert outcome.unused_share < 0.1


def test_stops_beside_the_starts_are_found_despite_readahead(without_scans):
    outcome = run_loop("""
        starts = draw_rows(60)
        for start, stop in np.column_stack([starts, starts + generator.integers(1000, 9000, 60)]):
            read(770 * start, int(770 * (stop - start)) + random.randrange(100_000))
    """)
    assert outcome.miss_count <= 12
    assert outcome.unused_share < 0.1


def test_files_that_are_each_read_at_another_position_are_forecast_whole(without_scans):
    loop = """
        for subject in [f"sub-{number:03}" for number in range(40) if number % 7 != 5]:
            read(random.randrange(2_500_000), 1_300_000, f"{subject}/rest.eeg")
    """
    assert run_loop(loop, FILE_SIZES).miss_count <= 4


def test_deep_paths_that_a_pool_draws_with_replacement_are_forecast():
    names = [f"ses-{day}/tile.zarr/c/{z}/{y}/{x}" for day in (1, 2) for z, y, x in np.ndindex(10, 4, 4)]
    loop = f"""
        from pathlib import Path
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.map(read_file, [Path("/data", name) for name in random.choices({names}, k=400)], 8)
    """
    assert run_loop(loop, dict.fromkeys(names, 30_000)).miss_count <= 12


def test_tasks_that_a_pool_has_not_begun_are_forecast(without_scans):
    outcome = run_loop("""
        from concurrent.futures import ProcessPoolExecutor
        def read_unit(rows):
            for row in rows: read(770 * row)
        with ProcessPoolExecutor(1) as pool:
            pool.submit(int).result()  # The worker is forked before the tasks exist.
            with lock:
                futures = [pool.submit(read_unit, draw_rows(80)) for _ in range(12)]
    """)
    assert outcome.miss_count <= 6


@pytest.mark.parametrize(("index", "is_abandoned"), [(-1, False), (0, True)])
def test_cursor_of_a_pending_task_outlasts_the_tasks_of_other_readers(space, index, is_abandoned):
    history = StepHistory(space, Grouping())
    column = Column(Sequence.from_array(None, np.arange(100)), AxisMap(space, 0))
    cursor = Cursor(history, column, [(index, Step(((0, 1),), 0, 0, "signal.bin", True, 0, 0))], 1, True)
    history.step_count = 1000
    assert cursor.is_abandoned() == is_abandoned


def test_gathers_through_aligned_windows_are_forecast_exactly():
    """The read of the header has no position in the array, and must not determine its origin."""
    array = ContiguousArray("features.npy", "", 128, (2_000_000, 96), 4)

    def locate_rows(reads):
        return [(read, location) for read in reads for location in array.locate(read.offset, read.length)]

    loop = """
        read(0, 4096, "features.npy")
        def gather_rows(rows):
            for offset in 128 + 384 * rows:
                is_aligned = random.random() < 0.7
                size = 32_768 if is_aligned else 4096
                read(offset // size * size, 32_768 if is_aligned else 4096, "features.npy")
        for _ in range(6): gather_rows(np.sort(draw_rows(200)))
    """
    outcome = run_loop(loop, {"features.npy": 768_000_128}, locate_rows)
    assert outcome.miss_count <= 40
    assert outcome.unused_share < 0.1


def test_readahead_of_a_few_steps_does_not_lengthen_the_others(space):
    axis_map, rows = AxisMap(space, 0), np.random.default_rng(0).integers(0, 1 << 20, 200).tolist()
    for number, row in enumerate(rows):
        start = 768 * row // 4096 * 4096
        box = ((start, start + (49_152 if number % 20 else 98_304)),)
        axis_map.add_sample(Sample(row, np.nan, Step(box, 0, 0, "signal.bin", True, number, number)))
    axis_map.fit_samples()
    starts, stops = axis_map.predict_ranges(np.array(rows, np.float64))
    assert (stops - starts).max() <= 57_344


@pytest.mark.parametrize(("has_stacks", "max_seconds"), [(True, 1.2), (False, 2.5)])
def test_failed_scans_cost_little_for_each_miss(has_stacks, max_seconds):
    budget, slice_count = SearchBudget(), 0
    budget.has_stacks = has_stacks
    budget.add_new_kind()
    for _ in range(1000):
        budget.add_misses(0.02)
        while budget.may_continue_pass(PassKind.RAW):
            budget.charge_time(0.003)
            slice_count += 1
    assert 0.2 < 0.003 * slice_count < max_seconds


@pytest.mark.parametrize(
    "is_shuffled",
    [True, pytest.param(False, marks=pytest.mark.xfail(reason="F628: an approximate map hides the table"))],
)
def test_table_with_gaps_is_followed(is_shuffled):
    outcome = run_loop(f"""
        kept_frames = np.flatnonzero(np.arange(2600) // 23 % 9 != 4)
        if {is_shuffled}:
            generator.shuffle(kept_frames)
        for index in generator.permutation(len(kept_frames))[:400]:
            read(399_216 * kept_frames[index], 399_216)
    """)
    assert outcome.miss_count <= 50
