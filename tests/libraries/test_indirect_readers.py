"""A run's version reaches the programs of its pools, and file systems that wrap a URL."""

import io
import zipfile

import pytest

from tests.support.cluster import create_dataset_name
from tests.support.runs import run_script


@pytest.fixture
def name(cluster):
    name = create_dataset_name()
    for number in (b"1", b"2"):
        with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
            archive.writestr("number", number)
        cluster.publish_files({"number": number, "data.zip": buffer.getvalue()}, name)
    return name


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
def test_program_of_a_pool_that_precedes_the_first_open_joins_the_run(cluster, tmp_path, name, start_method):
    code = """
        import multiprocessing, subprocess, sys, pinch

        if __name__ == "__main__":
            name, start_method = sys.argv[1:]
            with multiprocessing.get_context(start_method).Pool(1) as pool:
                pool.apply(abs, [0])
                pinch.open(f"{name}@1")
                command = [sys.executable, "-m", "pinch", "cat", f"{name}/number"]
                print(int(pool.apply(subprocess.check_output, [command])))
    """
    result = run_script(cluster, code, tmp_path, name, start_method)
    assert (result.returncode, result.stdout) == (0, "1\n"), result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no code of Pinch runs in the worker")
def test_program_of_a_worker_that_precedes_the_import_joins_the_run(cluster, tmp_path, name):
    code = """
        import multiprocessing, subprocess, sys

        with multiprocessing.get_context("fork").Pool(1) as pool:
            import pinch
            pinch.open(f"{sys.argv[1]}@1")
            command = [sys.executable, "-m", "pinch", "cat", f"{sys.argv[1]}/number"]
            print(int(pool.apply(subprocess.check_output, [command])))
    """
    result = run_script(cluster, code, tmp_path, name)
    result.check_returncode()
    assert result.stdout == "1\n"


@pytest.mark.parametrize(
    "expression",
    [
        'fsspec.open(f"zip://number::{root}/data.zip")',
        'fsspec.open(f"simplecache::{root}/number")',
        'fsspec.open(f"zip://number::simplecache::{root}/data.zip")',
        pytest.param(
            'fsspec.open("reference://a", fo={"a": [f"{root}/number"]}, remote_protocol="pinch")',
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="references are text"),
        ),
        pytest.param(
            'fsspec.core.OpenFile(fsspec.filesystem("zip", fo=f"{root}/data.zip"), "number")',
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the argument is text"),
        ),
    ],
)
def test_pickle_of_a_chained_url_keeps_the_version(cluster, tmp_path, name, expression):
    code = f"""
        import pathlib, pickle, sys, fsspec, pinch
        root = "pinch://{name}"
        pinch.open("{name}@1")
        pathlib.Path(sys.argv[1]).write_bytes(pickle.dumps({expression}))
    """
    run_script(cluster, code, tmp_path, tmp_path / "pickle").check_returncode()
    code = """
        import pickle, sys
        with pickle.load(open(sys.argv[1], "rb")) as file:
            print(int(file.read()))
    """
    result = run_script(cluster, code, tmp_path, tmp_path / "pickle")
    result.check_returncode()
    assert result.stdout == "1\n"


def test_worker_that_is_forked_during_an_import_serves_tasks_after_the_first_open(cluster, tmp_path, name):
    code = """
        import importlib, multiprocessing, sys, threading, pinch

        is_locked, is_forked = threading.Event(), threading.Event()

        def hold_import_lock():
            with importlib._bootstrap._ModuleLockManager("pinch.worker.client.attachment"):
                is_locked.set()
                is_forked.wait()

        threading.Thread(target=hold_import_lock).start()
        is_locked.wait()
        with multiprocessing.get_context("fork").Pool(1) as pool:
            is_forked.set()
            pinch.open(sys.argv[1])
            print(pool.apply(abs, [-5]))
    """
    result = run_script(cluster, code, tmp_path, name)
    assert (result.returncode, result.stdout) == (0, "5\n"), result.stderr
