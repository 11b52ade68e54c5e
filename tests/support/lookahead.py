"""Runs lookahead against a real process that reports its reads and waits after each, with no cluster."""

import json
import os
import stat
import subprocess
import sys
import textwrap
from typing import NamedTuple

import numpy as np

from pinch.model.digest import BLOCK_BYTES, DIGEST_BYTES, count_chunks
from pinch.model.manifest import Entry, build_manifest
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import GridTarget
from pinch.worker.lookahead.engine import Lookahead
from pinch.worker.lookahead.files import FileFinder
from pinch.worker.lookahead.processes import RunProcesses

MISS_SECONDS = 0.02
SEARCH_STEP_SECONDS = 0.0005  # About the measured mean.
MAX_SLICE_COUNT = 100  # After each read.
GRID_SHAPE, CHUNK_SHAPE = (4096, 2048, 1024), (64, 64, 32)
GRID = GridTarget(
    "volume.h5",
    "/volume",
    GRID_SHAPE,
    CHUNK_SHAPE,
    lambda cells: ([("volume.h5", get_chunk_offset(cell), BLOCK_BYTES)] for cell in cells),
)
PROLOGUE = f"""
import itertools, json, multiprocessing, os, random, threading
import numpy as np
generator, lock = np.random.default_rng(0), multiprocessing.Lock()
random.seed(0)
def read(offset, length=30_000, path="signal.bin", cell=None):
    with lock:
        print(json.dumps([threading.get_native_id(), path, int(offset), length, cell]), flush=True)
        os.read(0, 1)
def read_file(path):
    read(0, 30_000, str(path).removeprefix("/data/"))
def read_box(*slices):
    sizes = {CHUNK_SHAPE}
    sides = [range(part.start // size, (part.stop - 1) // size + 1) for part, size in zip(slices, sizes)]
    for cell in itertools.product(*sides):
        read(0, 1, "volume.h5", cell)
def draw_rows(count=300):
    return generator.integers(100, 1_000_000, count)
"""


def get_chunk_offset(cell):
    return int(np.ravel_multi_index(cell, GRID.grid_shape)) * BLOCK_BYTES


def locate_cells(reads):
    cells = (np.unravel_index(read.offset // BLOCK_BYTES, GRID.grid_shape) for read in reads)
    return [(read, (GRID, [tuple(map(int, cell))])) for read, cell in zip(reads, cells, strict=True)]


class Pages:
    def __init__(self, file_sizes):
        entries = {b"": Entry(stat.S_IFDIR | 0o755, 0, 0)}
        for name, size in file_sizes.items():
            path = name.encode()
            entries[path] = Entry(stat.S_IFREG | 0o644, size, 0, bytes(count_chunks(size) * DIGEST_BYTES))
            while path := path.rpartition(b"/")[0]:
                entries[path] = entries[b""]
        self._pages = {}
        self._root = build_manifest(entries.items(), self._pages.__setitem__)

    def get_root(self):
        return self._root

    def read_pages(self, chunks):
        return [self._pages[chunk] for chunk in chunks]


class SearchClock:
    """Charges a fixed time for each step of a search, so that the machine's speed decides no result."""

    def __init__(self):
        self._seconds, self._call_count = 0.0, 0

    def start_slice(self):
        self._call_count = 0

    def get_seconds(self):
        self._call_count += 1
        if self._call_count > 2:  # A slice without a search reads the clock at its start and at its end.
            self._seconds += SEARCH_STEP_SECONDS
        return self._seconds


class Outcome(NamedTuple):
    read_count: int
    miss_count: int
    unused_share: float  # Of the blocks in the forecasts that were not replaced.


def list_blocks(path, offset, length, size):
    return {
        (path, index) for index in range(offset // BLOCK_BYTES, -(-min(offset + length, size) // BLOCK_BYTES))
    }


def run_loop(source, file_sizes=None, locate_reads=lambda reads: [], list_file_columns=tuple):
    """A read misses unless each of its blocks has been read before, or is in a current forecast."""
    sizes = {"signal.bin": 1 << 30, "volume.h5": 1 << 32} | (file_sizes or {})
    pages = Pages(sizes)
    clock = SearchClock()
    lookahead = Lookahead(RunProcesses(os.getpid()), pages, list_file_columns, clock.get_seconds)
    finder = FileFinder(pages)
    read_blocks, forecast_blocks, read_count, miss_count = set(), set(), 0, 0
    forecasts = {}
    command = [sys.executable, "-c", PROLOGUE + textwrap.dedent(source)]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # Each thread has memory that a scan reads.
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as process,
        np.errstate(all="ignore"),
    ):
        for line in process.stdout:
            stream, path, offset, length, cell = json.loads(line)
            offset = get_chunk_offset(cell) if cell else offset
            blocks = list_blocks(path, offset, length, sizes[path])
            is_missed = bool(blocks - read_blocks - forecast_blocks)
            read_blocks |= blocks
            read_count, miss_count = read_count + 1, miss_count + is_missed
            read = Read(
                path,
                sizes[path],
                offset,
                length,
                stream,
                False,
                is_missed,
                finder.find_files([path])[0].ordinal,
            )
            reads = lookahead.filter_reads([read])
            lookahead.add_reads(reads, locate_cells(reads) if cell else locate_reads(reads), MISS_SECONDS)
            for _ in range(MAX_SLICE_COUNT):
                clock.start_slice()
                lookahead.advance_search()
                for forecast in lookahead.iterate_forecasts():
                    for forecast_id in forecast.replaced_ids:
                        forecasts.pop(forecast_id, None)
                    for extent in forecast.extents:
                        forecasts.setdefault(forecast.forecast_id, set()).update(
                            list_blocks(*extent, sizes[extent[0]])
                        )
                    forecast_blocks = set().union(*forecasts.values())
                if not lookahead.has_work:
                    break
            os.write(process.stdin.fileno(), b"\n")
    assert process.returncode == 0
    return Outcome(read_count, miss_count, len(forecast_blocks - read_blocks) / max(len(forecast_blocks), 1))
