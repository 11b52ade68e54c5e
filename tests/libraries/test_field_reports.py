"""Failures that users have reported of other lazy readers and caches.

Unavailable chunks are in test_silent_failures.py, forked handles in integration/test_handles.py, and
concatenated recordings, read-write opens and h5dump in test_outputs.py.
"""

import contextlib
import os
import shutil
import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import h5py
import numpy as np
import pytest
import remfile
import zarr

from benchmarks.libraries import cases
from pinch.model.digest import BLOCK_BYTES
from pinch.tools.publisher.publish import publish_directory
from tests.integration.test_budget import run_in_cgroup
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, write_tree

pytestmark = pytest.mark.low_load

MIB = 1 << 20
PREAMBLE = """
    import gc, multiprocessing, os, random, sys
    import pinch
    dataset, root = pinch.open(), os.environ["PINCH_DATA"]
"""
CHECK_READS = """
    source = os.open(sys.argv[1], os.O_RDONLY)

    def check_reads(file, offsets, length):
        for offset in offsets:
            file.seek(offset)
            assert file.read(length) == os.pread(source, length, offset)
"""
LARGE_FILE_BYTES = 400 * MIB


@pytest.fixture(scope="module")
def large_file(tmp_path_factory):
    """Its chunks repeat, so that the cluster stores little."""
    period = create_random_bytes(20 * MIB, 1)
    path = write_tree(tmp_path_factory.mktemp("large"), {"data.bin": period * 20}) / "data.bin"
    yield path
    path.unlink()


@pytest.fixture
def large_version(cluster, large_file):
    return cluster.publish_directory(large_file.parent)


def test_killed_fill_leaves_nothing_that_a_rerun_trusts(cluster, large_file, large_version, tmp_path):
    code = """
    file = open(root + "/data.bin", "rb")
    check_reads(file, range(0, 40 << 20, 1 << 20), 1 << 20)
    dataset.prefetch("data.bin", 40 << 20)
    print(flush=True)
    input()
    check_reads(file, range(0, 100 << 20, 1 << 20), 1 << 20)
    """
    arguments = (cluster, large_version.label, PREAMBLE + CHECK_READS + code, tmp_path, (), [large_file], ())
    variables = {"PINCH_CACHE_DIR": str(tmp_path / "cache")}
    analysis = Analysis(*arguments, variables)
    analysis.process.stdout.readline()
    os.kill(analysis.get_children()[0].pid, signal.SIGKILL)
    analysis.finish(69, "\n")
    Analysis(*arguments, variables).finish(0, "\n")


def test_16_processes_share_one_budget_under_eviction(cluster, large_file, large_version, tmp_path):
    code = """
    def read_randomly(seed):
        file = dataset.open("data.bin") if seed % 2 else open(root + "/data.bin", "rb")
        check_reads(file, random.Random(seed).sample(range(40 << 20), 60), 100_000)

    multiprocessing.get_context("fork").Pool(16).map(read_randomly, range(16), 1)
    """
    code = PREAMBLE + CHECK_READS + code
    outcome, peak_bytes = run_in_cgroup(cluster, large_version, code, tmp_path, 8 * MIB, [large_file])
    assert peak_bytes <= 8 * MIB < outcome.report["distinct_bytes_read"]


def test_open_file_of_ten_budgets_stays_within_the_budget(cluster, large_file, large_version, tmp_path):
    """A quarter of the memory limit is in memory, and the rest of the budget on disk."""
    code = (
        PREAMBLE
        + CHECK_READS
        + '    check_reads(open(root + "/data.bin", "rb"), range(0, 400 << 20, 1 << 20), 1 << 20)'
    )
    outcome, peak_bytes = run_in_cgroup(
        cluster, large_version, code, tmp_path, 40 * MIB, [large_file], 128 * MIB
    )
    assert 32 * MIB < peak_bytes <= 40 * MIB
    assert outcome.report["distinct_bytes_read"] == LARGE_FILE_BYTES


def test_unpredictable_reads_fetch_little_more_than_they_need(cluster, large_file, large_version, tmp_path):
    code = '    check_reads(dataset.open("data.bin"), random.Random(1).sample(range(400 << 20), 40), 1 << 20)'
    analysis = Analysis(
        cluster, large_version.label, PREAMBLE + CHECK_READS + code, tmp_path, (), [large_file]
    )
    report = analysis.finish().report
    assert report["bytes_fetched"] < 1.5 * report["distinct_bytes_read"]


def test_1000_open_files_fit_the_memory_limit(cluster, tmp_path):
    content = create_random_bytes(150_000, 2)
    source = write_tree(tmp_path / "source", {"0": content})
    for index in range(1, 1000):
        os.link(source / "0", source / str(index))
    code = """
    import resource
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    files = [open(f"{root}/{index}", "rb") for index in range(1000)]
    files += [dataset.open(str(index)) for index in range(1000)]
    generator = random.Random(1)
    for file in files:
        check_reads(file, [0, 100], 100)
    for file in generator.sample(files, 500):
        check_reads(file, [generator.randrange(150_000)], 100)
    """
    code, version = PREAMBLE + CHECK_READS + code, cluster.publish_directory(source)
    assert run_in_cgroup(cluster, version, code, tmp_path, 16 * MIB, [source / "0"], 128 * MIB)[1] <= 16 * MIB


def test_h5py_reads_while_garbage_is_collected(cluster, study, study_directory, tmp_path):
    code = """
    import h5py
    from concurrent.futures import ThreadPoolExecutor
    expected = h5py.File(sys.argv[1])["gzip"][:]
    gc.freeze()
    gc.set_threshold(1, 1, 1)

    def check_rows(start):
        cycle = [h5py.File(dataset.open("signal.h5"))]
        cycle += [cycle, cycle[0]["gzip"]]
        return (cycle[-1][start : start + 100] == expected[start : start + 100]).all()

    print(all(ThreadPoolExecutor(4).map(check_rows, range(0, 60_000, 1500))))
    """
    analysis = Analysis(cluster, study, PREAMBLE + code, tmp_path, (), [study_directory / "signal.h5"])
    assert analysis.finish().stdout == "True\n"


def test_processes_hold_one_hdf5_file_open_with_default_locking(cluster, study, tmp_path):
    code = """
    import h5py
    assert "HDF5_USE_FILE_LOCKING" not in os.environ
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(4)

    def read_identifier(_):
        with h5py.File(root + "/session-1.nwb") as file:
            barrier.wait()
            return file["identifier"][()].decode()

    print(*context.Pool(4).map(read_identifier, range(4), 1))
    """
    assert Analysis(cluster, study, PREAMBLE + code, tmp_path).finish().stdout.split() == ["session-1"] * 4


def test_forked_workers_share_an_open_h5py_file(cluster, study, study_directory, tmp_path):
    """With a local file object they share its offset, and read each other's rows."""
    code = """
    import h5py
    expected, signal = h5py.File(sys.argv[1])["raw"][:], h5py.File(dataset.open("signal.h5"))["raw"]

    def count_correct_rows(seed):
        rows = random.Random(seed).sample(range(len(expected)), 1000)
        return sum((signal[row] == expected[row]).all() for row in rows)

    print(count_correct_rows(9), end=" ", flush=True)
    print(sum(multiprocessing.get_context("fork").Pool(4).map(count_correct_rows, range(4))))
    """
    analysis = Analysis(cluster, study, PREAMBLE + code, tmp_path, (), [study_directory / "signal.h5"])
    assert analysis.finish().stdout == "1000 4000\n"


def test_listing_order_is_the_same_through_every_interface(cluster, study, study_directory, tmp_path):
    """A floating-point sum over the files of a directory depends on it."""
    code = """
    import fsspec
    names = [os.path.basename(path) for path in fsspec.filesystem("pinch").ls(dataset.version, detail=False)]
    assert names == os.listdir(root) == dataset.listdir()
    print(*names)
    """
    names = Analysis(cluster, study, PREAMBLE + code, tmp_path).finish().stdout.split()
    assert names == sorted(os.listdir(study_directory))


@contextlib.contextmanager
def open_with_remfile(content, response_sizes):
    class RangeHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            first, last = map(int, self.headers.get("Range", "bytes=0--1")[6:].split("-", 1))
            body = content[first : last + 1]
            response_sizes.append(len(body))
            self.send_response(206)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield remfile.File(f"http://127.0.0.1:{server.server_port}", size=len(content))
        server.shutdown()


def test_500_series_cost_a_miss_for_each_block_and_no_more_bytes_than_remfile(cluster, tmp_path, monkeypatch):
    """benchmarks/libraries compares the times, with prefetch."""
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    cases.write_session(source := write_tree(tmp_path / "source", {}))
    with h5py.File(source / "session.nwb", "r+") as file:
        file["large"] = cases.create_signal(8 * MIB)
    label = cluster.publish_directory(source).label
    for statement in (
        "file.visititems(lambda name, item: list(item.attrs.values()) and None)",
        "file['large'][:]",
    ):
        response_sizes = []
        with (
            open_with_remfile((source / "session.nwb").read_bytes(), response_sizes) as peer,
            h5py.File(peer) as file,
        ):
            exec(statement, {"file": file})
        code = f"{PREAMBLE}    import h5py; file = h5py.File(dataset.open('session.nwb')); {statement}"
        options = ["--no-prefetch", "--max-fetch", "100%", "--cache-budget", "128MiB"]
        report = Analysis(cluster, label, code, tmp_path, options).finish().report
        assert report["miss_count"] <= report["distinct_bytes_fetched"] / BLOCK_BYTES + 1
        assert report["distinct_bytes_fetched"] <= 1.05 * sum(response_sizes)
    shutil.rmtree(source)


def test_edited_zarr_store_uploads_one_chunk_and_keeps_the_old_version(cluster, tmp_path):
    data = np.random.default_rng(0).integers(0, 256, (20, 100_000), np.uint8)
    array = zarr.create_array(tmp_path / "source/array", data=data, chunks=(1, 100_000))
    version = cluster.publish_directory(tmp_path / "source")
    array[7, :10] = 0
    result = publish_directory(cluster.config, tmp_path / "source", version.dataset_name)
    assert 100_000 <= result.uploaded_bytes < 200_000
    code = f"{PREAMBLE}    import zarr; print(zarr.open(dataset.get_store('array'))[7, :10].tolist())"
    assert Analysis(cluster, version.label, code, tmp_path).finish().stdout == f"{data[7, :10].tolist()}\n"
