"""Behavior of handles and of the fsspec file system. pytest runs this file, in a process of its own."""

import io
import os
import pickle
import queue
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import pinch
from pinch.common.config import load_client_config
from pinch.tools.publisher.publish import publish_directory
from tests.support.cluster import create_dataset_name
from tests.support.trees import create_random_bytes, write_tree
from tests.support.waiting import TIMEOUT_SECONDS

FILES = {
    "lines.bin": create_random_bytes(140_000, 1) + bytes(20_000),
    "large.bin": create_random_bytes(30_000_000, 2),
    "power[1]/0.0": b"bracketed",
    "power1/0.0": b"plain",
    "power1/nested/0.0": b"nested",
}
OFFSETS = st.builds(int.__add__, st.sampled_from([10, 8192, 65_536, 140_000, 160_000]), st.integers(-10, 10))
SIZES = st.sampled_from([-1, 0, 1, 7, 512, 513, 9000])


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write_tree(tmp_path_factory.mktemp("source"), FILES)


@pytest.fixture(scope="module")
def label(source):
    return publish_directory(load_client_config(), source, create_dataset_name()).version.label


@pytest.fixture
def filesystem():
    return fsspec.filesystem("pinch")


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(
    st.lists(st.tuples(st.just("seek"), OFFSETS) | st.tuples(st.sampled_from(["read", "readline"]), SIZES))
)
def test_buffered_reads_equal_those_of_a_local_file(label, operations):
    file, local_file = pinch.open(label).open("lines.bin"), io.BytesIO(FILES["lines.bin"])
    for method, argument in operations:
        assert getattr(file, method)(argument) == getattr(local_file, method)(argument)
        assert file.tell() == local_file.tell()
    assert list(file) == list(local_file)


def read_into_bytes(file, size):
    buffer = bytearray(size)
    return bytes(buffer[: file.readinto(buffer)])


@pytest.mark.parametrize(
    "read_record",
    [lambda file: file.read(300), lambda file: file.readline(), lambda file: read_into_bytes(file, 5000)],
)
def test_threads_that_share_a_file_get_each_record_once(label, read_record):
    def read_records(file):
        return list(iter(lambda: read_record(file), b""))

    with ThreadPoolExecutor(4) as executor:
        results = executor.map(read_records, [pinch.open(label).open("large.bin")] * 4)
    records = sorted(record for result in results for record in result)
    is_equal = records == sorted(read_records(io.BytesIO(FILES["large.bin"])))
    assert is_equal


@pytest.mark.parametrize(
    "read_record",
    [lambda file: file.read(300), lambda file: file.readline(), lambda file: read_into_bytes(file, 5000)],
)
def test_seek_of_another_thread_moves_no_pending_read(filesystem, label, monkeypatch, read_record):
    file = filesystem.open(f"{label}/large.bin")
    client = pinch.open(label).reader.client
    read_piece = client.read_piece

    def read_piece_after_seek(*arguments):
        monkeypatch.undo()
        with ThreadPoolExecutor(1) as executor:
            executor.submit(file.seek, 20_000_000).result()
        return read_piece(*arguments)

    monkeypatch.setattr(client, "read_piece", read_piece_after_seek)
    assert read_record(file) == read_record(io.BytesIO(FILES["large.bin"]))
    assert file.tell() == 20_000_000


@pytest.mark.parametrize("method", ["read", "readinto"])
def test_seek_and_read_of_a_native_caller_are_atomic(filesystem, label, method):
    """DuckDB calls both while it holds the GIL. Another thread seeks as soon as the read enters Python."""
    file, buffer = filesystem.open(f"{label}/large.bin"), bytearray(100)

    def seek_at_entry(frame, event, argument):
        if event == "call" and frame.f_code.co_name == method:
            with ThreadPoolExecutor(1) as executor:
                executor.submit(file.seek, 20_000_000).result()

    file.seek(1000)
    sys.setprofile(seek_at_entry)
    try:
        data = file.read(100) if method == "read" else buffer[: file.readinto(buffer)]
    finally:
        sys.setprofile(None)
    assert (data, file.tell()) == (FILES["large.bin"][1000:1100], 20_000_000)


@pytest.mark.parametrize(
    "read_record",
    [lambda file: file.read(300), lambda file: file.readline(), lambda file: read_into_bytes(file, 5000)],
)
def test_reads_are_atomic_without_the_gil(label, monkeypatch, read_record):
    """Without the GIL another thread can run anywhere, so here one starts a read at each line of a read."""
    monkeypatch.setattr("pinch.worker.ipc.arena.IS_FREE_THREADED", True, raising=False)
    file, futures = pinch.open(label).open("large.bin"), []
    file.seek(0)
    progress = queue.SimpleQueue()  # One item for each other read, once it has ended or is blocked.
    is_blocked = threading.local()

    class ObservedLock:
        lock = threading.RLock()

        def __enter__(self):
            if not self.lock.acquire(blocking=False):
                if not getattr(is_blocked, "value", False) and threading.current_thread() in readers:
                    is_blocked.value = True
                    progress.put(None)
                self.lock.acquire()

        def __exit__(self, *_):
            self.lock.release()

    def read_and_report():
        readers.add(threading.current_thread())
        is_blocked.value = False
        try:
            return read_record(file)
        finally:
            if not is_blocked.value:
                progress.put(None)

    readers = set()
    getattr(file, "_locks", {})[os.getpid()] = ObservedLock()

    def start_read(frame, event, argument):
        if frame.f_code.co_name in ("read", "readline", "readinto") and frame.f_locals.get("self") is file:
            if len(futures) < 50:  # A readline starts again after each other read.
                futures.append(executor.submit(read_and_report))
                progress.get(timeout=TIMEOUT_SECONDS)
            return start_read

    with ThreadPoolExecutor(50) as executor:
        sys.settrace(start_read)
        try:
            records = [read_record(file)]
        finally:
            sys.settrace(None)
    records += [future.result() for future in futures]
    local_file = io.BytesIO(FILES["large.bin"])
    assert len(records) > 5 and sorted(records) == sorted(read_record(local_file) for _ in records)


def raise_timeout(*_):
    raise TimeoutError


def raise_broken_pipe(signal_number, frame):
    raise BrokenPipeError(32, "Broken pipe")


def raise_without_arguments(signal_number, frame):
    del signal_number, frame
    raise ConnectionError


@pytest.mark.parametrize("handler", [raise_timeout, raise_broken_pipe, raise_without_arguments])
@pytest.mark.parametrize("is_connected", [True, False])
def test_error_of_a_signal_handler_reaches_the_caller(label, handler, is_connected):
    """The signal arrives after the first C call of a read, then after the second, and so on."""
    dataset = pinch.open(label)
    file = dataset.open("large.bin")
    signal.signal(signal.SIGUSR1, handler)

    def count_call(frame, event, argument):
        nonlocal remaining_call_count
        if event == "c_return" and (remaining_call_count := remaining_call_count - 1) == 0:
            signal.raise_signal(signal.SIGUSR1)

    for call_count in range(1, 1000):
        if not is_connected:
            dataset.reader.client.forget_threads()
        offset = file.seek(int.from_bytes(os.urandom(4)) % 29_000_000)
        remaining_call_count = call_count
        try:
            sys.setprofile(count_call)
            file.read(1000)
        except OSError:
            assert file.tell() == offset
            assert file.read(1000) == FILES["large.bin"][offset : offset + 1000]
        else:
            is_delivered, remaining_call_count = remaining_call_count <= 0, -1
            assert not is_delivered
            break
        finally:
            sys.setprofile(None)
    assert call_count > 5


def test_closed_file_does_not_serve_its_buffer(label):
    with pinch.open(label).open("lines.bin") as file:
        file.readline()
    with pytest.raises(ValueError):
        file.read(1)
    with pytest.raises(ValueError):
        file.readline()


def test_ranges_equal_those_of_the_local_file_system(filesystem, label, source):
    """There are more of them than one batch of hints, and they exceed the cache budget."""
    starts = [*(index * 7_919_001 % 30_000_000 for index in range(2500)), None, -5, 40_000_000]
    ends = [*(start + 100 for start in starts[:2500]), 6_000_000, None, 40_000_010]
    expected = fsspec.filesystem("file").cat_ranges([f"{source}/large.bin"] * len(starts), starts, ends)
    assert filesystem.cat_ranges([f"{label}/large.bin"] * len(starts), starts, ends) == expected


def test_absent_paths_follow_on_error(filesystem, label):
    paths = [f"{label}/absent", f"{label}/power1/0.0"]
    for results in (filesystem.cat_ranges(paths, 0, 5), filesystem.cat(paths, on_error="return").values()):
        error, data = results
        assert isinstance(error, FileNotFoundError) and data == b"plain"
    assert filesystem.cat(paths, on_error="omit") == {paths[1]: b"plain"}
    for path in (paths, paths[0], f"{label}/absent*"):
        with pytest.raises(FileNotFoundError):
            filesystem.cat(path)


def test_existing_path_is_no_pattern(filesystem, label):
    assert filesystem.cat(f"pinch://{label}/power[1]/0.0") == b"bracketed"
    mapper = filesystem.get_mapper(f"{label}/power[1]")
    assert mapper.getitems(["0.0", "0.1"], "omit") == {"0.0": b"bracketed"}
    assert filesystem.cat(f"{label}/power?/*") == {f"{label}/power1/0.0": b"plain"}


def test_block_cache_is_refused(label):
    with pytest.raises(AttributeError, match="blockcache:: cannot read"):
        fsspec.open(f"blockcache::pinch://{label}/lines.bin").open()


def test_url_needs_a_dataset(filesystem):
    with pytest.raises(pinch.UsageError, match="names no dataset"):
        filesystem.ls("pinch://")


def test_writes_are_refused(filesystem, label):
    path = f"{label}/lines.bin"
    for write in (filesystem.rm, filesystem.touch, filesystem.mkdir, lambda path: filesystem.pipe(path, b"")):
        with pytest.raises(OSError, match="Read-only"):
            write(path)


def test_pickled_file_system_keeps_the_version_in_another_run(filesystem, label, tmp_path, monkeypatch):
    mapper = filesystem.get_mapper(label)
    assert mapper["power1/0.0"] == b"plain"
    publish_directory(
        load_client_config(),
        write_tree(tmp_path, {"power1/0.0": b"changed"}),
        label.partition("@")[0],
        allows_removal=True,
    )
    for variable in ("PINCH_AGENT", "PINCH_VERSION"):
        monkeypatch.delenv(variable)
    code = "import pickle, sys; print(pickle.load(sys.stdin.buffer)['power1/0.0'])"
    assert subprocess.check_output([sys.executable, "-c", code], input=pickle.dumps(mapper)) == b"b'plain'\n"
