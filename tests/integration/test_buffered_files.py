"""Formats that are read in small pieces go through the page cache, within a limit."""

import sqlite3
import subprocess
import sys
import zlib

from pinch.model.digest import CHUNK_BYTES
from pinch.scheduler.budget import PAGE_CACHE_BYTES
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes

OPTIONS = ["--cache-budget", "96MiB", "--max-fetch", "100%"]
SCAN = """
    import ctypes, mmap, os, zlib
    import numpy as np
    checksum = 0
    with open(os.environ["PINCH_DATA"] + "/table.csv", "rb", buffering=0) as file:
        try:
            while piece := file.read(4000):
                checksum = zlib.crc32(piece, checksum)
        except OSError:
            pass
        array = np.memmap(file, np.uint8, "r")
    states = np.zeros(-(-len(array) // mmap.PAGESIZE), np.uint8)
    assert ctypes.CDLL(None).mincore(array.ctypes, len(array), states.ctypes) == 0
    print(checksum, np.count_nonzero(states) * mmap.PAGESIZE)
"""
UPDATE = """
    import hashlib, sqlite3, sys
    connection = sqlite3.connect(sys.argv[1] + "/units.sqlite")
    connection.execute("pragma cache_size = 10")
    for remainder in range(3):
        with connection:
            connection.execute("update units set data = data || data where rowid % 7 = ?", [remainder])
            connection.execute("delete from units where rowid % 11 = ?", [remainder])
        rows = connection.execute("select hex(data) from units").fetchall()
        print(hashlib.sha256(repr(rows).encode()).hexdigest())
    print(connection.execute("pragma integrity_check").fetchall())
"""


def test_a_scan_in_small_reads_takes_few_accesses_and_leaves_few_pages(cluster, tmp_path):
    content = create_random_bytes((32 << 20) + 123, 1)
    version = cluster.publish_files({"table.csv": content})
    outcome = Analysis(cluster, version.label, SCAN, tmp_path, OPTIONS).finish()
    checksum, cached_bytes = map(int, outcome.stdout.split())
    assert checksum == zlib.crc32(content)
    assert cached_bytes <= PAGE_CACHE_BYTES
    assert outcome.report["read_count"] < len(content) / 4000 / 5
    assert outcome.report["distinct_bytes_read"] == len(content)


def test_a_small_budget_leaves_no_page(cluster, tmp_path):
    content = create_random_bytes(2 << 20, 3)
    version, options = cluster.publish_files({"table.csv": content}), ["--cache-budget", "16MiB"]
    outcome = Analysis(cluster, version.label, SCAN, tmp_path, options).finish()
    assert outcome.stdout == f"{zlib.crc32(content)} 0\n"


def test_a_lost_chunk_fails_the_run_although_the_reader_ignores_the_error(cluster, tmp_path):
    version = cluster.publish_files({"table.csv": create_random_bytes(CHUNK_BYTES + 100_000, 2)})
    for paths in cluster.find_chunk_files(version.dataset_id).values():
        for path in paths:
            if 100_000 <= path.stat().st_size < 200_000:
                path.unlink()
    report = Analysis(cluster, version.label, SCAN, tmp_path, OPTIONS).finish(69).report
    assert [(chunk["path"], chunk["chunk_index"]) for chunk in report["missing_chunks"]] == [("table.csv", 1)]


def test_a_database_reads_its_own_writes(cluster, tmp_path):
    (source := tmp_path / "source").mkdir()
    with sqlite3.connect(source / "units.sqlite") as connection:
        connection.execute("create table units (data blob)")
        rows = ([create_random_bytes(1000, seed)] for seed in range(10_000))
        connection.executemany("insert into units values (?)", rows)
    connection.close()
    version = cluster.publish_files({"units.sqlite": (source / "units.sqlite").read_bytes()})
    options = [*OPTIONS, "--output-directory", tmp_path / "output"]
    outcome = Analysis(cluster, version.label, UPDATE, tmp_path, options, ["{data}"]).finish()
    command = [sys.executable, write_script(tmp_path, UPDATE), source]
    assert outcome.stdout == subprocess.check_output(command, text=True)
