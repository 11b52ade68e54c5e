"""A run's version reaches the programs of its pools, and file systems that wrap a URL."""

import io
import json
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


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
@pytest.mark.parametrize(
    ("prefix", "environment", "expected_number"),
    [
        ([], "None", 1),
        (["env", "-u", "PINCH_AGENT", "-u", "PINCH_VERSION"], "None", 2),
        pytest.param(
            [],
            "earlier_environment",
            1,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it lacks PINCH_AGENT"),
        ),
    ],
)
def test_program_of_the_main_process_joins_the_run_that_a_worker_has_started(
    cluster, tmp_path, name, start_method, prefix, environment, expected_number
):
    code = f"""
        import multiprocessing, os, subprocess, sys, pinch

        def read_number(reference):
            return int(pinch.open(reference).open("number").read())

        if __name__ == "__main__":
            earlier_environment = os.environ.copy()
            with multiprocessing.get_context("{start_method}").Pool(1) as pool:
                pool.apply(read_number, ["{name}@1"])
            command = [*{prefix}, sys.executable, "-m", "pinch", "cat", "{name}/number"]
            print(int(subprocess.check_output(command, env={environment})), read_number("{name}"))
    """
    result = run_script(cluster, code, tmp_path)
    result.check_returncode()
    assert result.stdout == f"{expected_number} 1\n"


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
        'fsspec.open("reference://a", fo={"a": [f"{root}/number"]}, remote_protocol="pinch")',
        'fsspec.core.OpenFile(fsspec.filesystem("zip", fo=f"{root}/data.zip"), "number")',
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


FILESYSTEMS_SOURCE = """
import copy, fsspec, json, pathlib, pickle, sys
from fsspec.implementations.zip import ZipFileSystem

path, reference = pathlib.Path(sys.argv[1]), sys.argv[2]
root = f"pinch://{reference}"
references = {"number": [f"{root}/number"]}
templated_references = {"version": 1, "templates": {"a": root, "b": "memory://b"}, "refs": references}
"""


@pytest.mark.parametrize(
    ("dump", "load"),
    [
        ("pickle.dumps(item).hex()", "pickle.loads(bytes.fromhex(item))"),
        ("pickle.dumps(item).hex()", "copy.deepcopy(pickle.loads(bytes.fromhex(item)))"),
        ("item.to_json()", "fsspec.AbstractFileSystem.from_json(item)"),
    ],
    ids=["pickle", "second_pickle", "json"],
)
def test_serialized_filesystem_keeps_the_version(cluster, tmp_path, name, dump, load):
    code = f"""
import pinch
pinch.open(f"{{reference}}@1")
filesystems = [
    (fsspec.filesystem("pinch"), f"{{root}}/number"),
    (fsspec.filesystem("simplecache", target_protocol="pinch"), f"{{root}}/number"),
    (fsspec.filesystem("filecache", target_protocol="pinch"), f"{{root}}/number"),
    (fsspec.filesystem("dir", path=reference, target_protocol="pinch"), "number"),
    (ZipFileSystem(f"{{root}}/data.zip"), "number"),
    (ZipFileSystem(f"{{reference}}/data.zip", "r", "pinch", {{}}), "number"),
    (fsspec.filesystem("zip", fo=f"simplecache::{{root}}/data.zip"), "number"),
    (fsspec.filesystem("reference", fo=references), "number"),
    (fsspec.filesystem("reference", fo=references, fs={{"pinch": {{}}}}), "number"),
    (fsspec.filesystem("reference", fo=references, fs=fsspec.filesystem("pinch")), "number"),
    (fsspec.filesystem("reference", fo=templated_references), "number"),
    fsspec.url_to_fs(f"zip://number::{{root}}/data.zip"),
    fsspec.url_to_fs(f"zip://number::simplecache::{{root}}/data.zip"),
]
path.write_text(json.dumps([({dump}, member) for item, member in filesystems]))
"""
    arguments = tmp_path, tmp_path / "filesystems", name
    result = run_script(cluster, FILESYSTEMS_SOURCE + code, *arguments)
    assert result.returncode == 0, result.stderr
    # A run has one version, so each file system is loaded by a run of its own.
    code = (
        f"item, member = json.loads(path.read_text())[int(sys.argv[3])]; print(int({load}.cat_file(member)))"
    )
    for index in range(len(json.loads((tmp_path / "filesystems").read_text()))):
        result = run_script(cluster, FILESYSTEMS_SOURCE + code, *arguments, str(index))
        assert (index, result.returncode, result.stdout) == (index, 0, "1\n"), result.stderr


def test_pickle_of_unread_references_resolves_their_dataset(cluster, tmp_path, name):
    code = 'path.write_bytes(pickle.dumps(fsspec.filesystem("reference", fo=references)))'
    arguments = tmp_path, tmp_path / "pickle", name
    run_script(cluster, FILESYSTEMS_SOURCE + code, *arguments).check_returncode()
    cluster.publish_files({"number": b"3"}, name)
    code = 'print(int(pickle.loads(path.read_bytes()).cat_file("number")))'
    result = run_script(cluster, FILESYSTEMS_SOURCE + code, *arguments)
    assert (result.returncode, result.stdout) == (0, "2\n"), result.stderr


def test_serialization_of_unrelated_filesystems_is_unchanged(cluster, tmp_path, name):
    code = """
filesystems = [
    fsspec.filesystem("file"),
    fsspec.filesystem("simplecache", target_protocol="file"),
    fsspec.filesystem("reference", fo={"number": [str(path)]}),
]
expected = [(pickle.dumps(item), item.to_json()) for item in filesystems]
fsspec.filesystem("pinch").cat(f"{root}/number")
print([(pickle.dumps(item), item.to_json()) for item in filesystems] == expected)
"""
    result = run_script(cluster, FILESYSTEMS_SOURCE + code, tmp_path, tmp_path / "file", name)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr


def test_blockcache_is_refused_by_name(cluster, tmp_path, name):
    code = f'import fsspec; fsspec.open("blockcache::pinch://{name}/number").open()'
    assert "UsageError: blockcache:: cannot read" in run_script(cluster, code, tmp_path).stderr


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no code of Pinch gets the worker's result")
@pytest.mark.parametrize(
    ("modules", "pool"),
    [
        ("concurrent.futures", "concurrent.futures.ProcessPoolExecutor(1)"),
        ("distributed, pinch", "distributed.Client(**DASK_OPTIONS)"),
    ],
    ids=["without_import", "dask"],
)
def test_program_joins_the_run_whose_dataset_only_a_worker_has_opened(cluster, tmp_path, name, modules, pool):
    code = f"""
        import subprocess, sys, {modules}

        DASK_OPTIONS = dict(n_workers=1, host="127.0.0.1", protocol="tcp", dashboard_address=None)

        def read_number(reference):
            import pinch
            return int(pinch.open(reference).open("number").read())

        if __name__ == "__main__":
            with {pool} as pool:
                number = pool.submit(read_number, "{name}@1").result()
                command = [sys.executable, "-m", "pinch", "cat", "{name}/number"]
                print(number, int(subprocess.check_output(command)))
    """
    result = run_script(cluster, code, tmp_path)
    result.check_returncode()
    assert result.stdout == "1 1\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pickle loads no references from Parquet")
def test_pickle_of_unread_parquet_references_resolves_their_dataset(cluster, tmp_path, name):
    code = """
import pyarrow.parquet

(directory := path.with_suffix(".parq") / "a").mkdir(parents=True)
metadata = {"metadata": {"a/.zarray": {"shape": [1], "chunks": [1]}}, "record_size": 1}
directory.with_name(".zmetadata").write_text(json.dumps(metadata))
table = pyarrow.table({"path": [f"{root}/number"], "offset": [0], "size": [1]})
pyarrow.parquet.write_table(table, directory / "refs.0.parq")
path.write_bytes(pickle.dumps(fsspec.filesystem("reference", fo=f"{path}.parq", remote_protocol="pinch")))
"""
    arguments = tmp_path, tmp_path / "pickle", name
    run_script(cluster, FILESYSTEMS_SOURCE + code, *arguments).check_returncode()
    cluster.publish_files({"number": b"3"}, name)
    code = """
filesystem = pickle.loads(path.read_bytes())
filesystem.references.engine = "pyarrow"  # The default is fastparquet.
print(int(filesystem.cat_file("a/0")))
"""
    result = run_script(cluster, FILESYSTEMS_SOURCE + code, *arguments)
    result.check_returncode()
    assert result.stdout == "2\n"
