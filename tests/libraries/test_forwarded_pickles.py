"""A run that pickles an unpickled object again reads no second version through a worker of another run."""

from textwrap import dedent

import pytest

from tests.libraries.test_travelling_pins import publish_first_version, publish_second_version
from tests.support.cluster import Cluster
from tests.support.runs import Analysis, run_script

SAVE_OBJECTS = """
    import pickle, sys, fsspec, pinch
    dataset = pinch.open(sys.argv[1])
    mappers = [fsspec.get_mapper(f"pinch://{name}") for name in sys.argv[1:]]
    print(pickle.dumps([dataset.open("number"), *mappers]).hex())
"""
# The worker starts before the script's agent, so it is a run of its own.
START_WORKER = """
    import atexit, pickle, subprocess, sys, distributed, pinch, pytest

    client = distributed.Client(n_workers=0, dashboard_address="127.0.0.1:0", host="127.0.0.1", timeout=120)
    command = ["dask", "worker", client.scheduler.address, "--no-nanny", "--no-dashboard", "--host=127.0.0.1"]
    worker = subprocess.Popen([sys.executable, "-m", *command])
    atexit.register(worker.wait)
    atexit.register(worker.kill)
    name = sys.argv[1]
    file, mapper, other_mapper = pickle.loads(bytes.fromhex(sys.argv[2]))
    read_mapper = lambda item: item["number"]
"""


@pytest.fixture
def arguments(cluster, tmp_path):
    """A name whose latest version is 2, and pickled objects of its version 1 and of another dataset."""
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    pickled = run_script(cluster, SAVE_OBJECTS, tmp_path, name, other_name).stdout
    publish_second_version(cluster, name)
    return name, pickled


def test_dask_worker_refuses_objects_of_another_version_than_its_client(cluster, tmp_path, arguments):
    code = """
    pinch.open(f"{name}@2")
    assert client.submit(read_mapper, other_mapper).result() == b"1"
    returned_mapper = client.submit(lambda item: item, mapper).result()
    read_file = lambda item: item.read()
    for read, item in [(read_file, file), (read_mapper, mapper), (read_mapper, returned_mapper)]:
        with pytest.raises(pinch.UsageError, match=f"reads {name}@1, but .* has pinned {name}@2"):
            client.submit(read, item, pure=False).result()
    client.close()
    """
    result = run_script(cluster, START_WORKER + code, tmp_path, *arguments)
    assert result.returncode == 0, result.stderr


def test_pickle_that_a_run_of_another_version_saved_again_opens_in_a_script(cluster, tmp_path, arguments):
    code = """
        import pickle, sys, pinch
        pinch.open(sys.argv[1])
        print(pickle.dumps(pickle.loads(bytes.fromhex(sys.argv[2]))).hex())
    """
    pickled = run_script(cluster, code, tmp_path, *arguments).stdout
    code = """
        import pickle, sys
        file, mapper, _ = pickle.loads(bytes.fromhex(sys.argv[1]))
        print(file.read(), mapper["number"])
    """
    result = run_script(cluster, code, tmp_path, pickled)
    assert result.stdout == "b'1' b'1'\n", result.stderr


def test_run_opens_no_other_version_than_a_dask_worker_has_read_for_it(cluster, tmp_path, arguments):
    code = """
    assert client.submit(read_mapper, mapper).result() == b"1"
    client.close()
    for reference in (f"{name}@stable", f"{name}@2"):
        with pytest.raises(pinch.UsageError, match=f"has pinned {name}@1"):
            pinch.open(reference)
    """
    result = run_script(cluster, START_WORKER + code, tmp_path, *arguments)
    assert result.returncode == 0, result.stderr


def test_run_opens_no_other_version_than_another_task_system_has_read(cluster, tmp_path, arguments):
    code = """
        import pickle, subprocess, sys, pinch
        mapper = pickle.loads(bytes.fromhex(sys.argv[2]))[1]
        code = "import pickle, sys; print(pickle.load(sys.stdin.buffer)['number'])"
        subprocess.run([sys.executable, "-c", code], input=pickle.dumps(mapper))
        print(pinch.open(f"{sys.argv[1]}@stable").version)
    """
    result = run_script(cluster, code, tmp_path, *arguments)
    assert result.stdout == "b'1'\n" and f"has pinned {arguments[0]}@1" in result.stderr, result.stderr


@pytest.mark.parametrize("item", ["file", "mapper"])
@pytest.mark.parametrize("expression", ["{}", "client.scatter([{}], direct=True, hash=False)[0]"])
def test_all_processes_keep_the_version_that_a_dask_worker_has_read(
    cluster, tmp_path, arguments, item, expression
):
    code = f"""
    client.wait_for_workers(1)
    read = lambda item: item.read() if hasattr(item, "read") else item["number"]
    assert client.submit(read, {expression.format(item)}).result() == b"1"
    client.close()
    import multiprocessing
    del sys.modules["__main__"].__file__  # The pool's worker does not run this script.
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        code = f"__import__('pinch').open({{name!r}}).version"
        assert pool.apply(eval, [code]) == f"{{name}}@1"
    with pytest.raises(pinch.UsageError, match=f"has pinned {{name}}@1"):
        pinch.open(f"{{name}}@2")
    """
    result = run_script(cluster, START_WORKER + code, tmp_path, *arguments)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_unread_handle_pins_the_bare_name_for_a_pool(cluster, tmp_path, arguments, method):
    code = """
        import multiprocessing, pickle, sys

        def get_version(name):
            import pinch
            return pinch.open(name).version

        if __name__ == "__main__":
            with multiprocessing.get_context(sys.argv[3]).Pool(1) as pool:
                file = pickle.loads(bytes.fromhex(sys.argv[2]))[0]
                print(pool.apply(get_version, [sys.argv[1]]), file.read())
    """
    result = run_script(cluster, code, tmp_path, *arguments, method)
    assert (result.returncode, result.stdout) == (0, f"{arguments[0]}@1 b'1'\n"), result.stderr


def test_unread_handle_pins_the_bare_name_for_a_subprocess_of_the_run(cluster, tmp_path, arguments):
    code = """
        import os, pickle, subprocess, sys
        items = pickle.loads(bytes.fromhex(sys.argv[2]))
        command = [sys.executable, "-c", f"import pinch; print(pinch.open({sys.argv[1]!r}).version)"]
        subprocess.run(["env", "-u", "PINCH_AGENT", "-u", "PINCH_VERSION", *command])
        subprocess.run(command)
    """
    other_name = publish_first_version(cluster)
    result = Analysis(cluster, other_name, code, tmp_path, ["--no-mount"], arguments).finish()
    assert result.stdout.split() == [f"{arguments[0]}@2", f"{arguments[0]}@1"], result.stderr


@pytest.mark.parametrize(
    "expression",
    [
        "fsspec.get_mapper(url)",
        "fsspec.filesystem('pinch').get_mapper(url)",
        "fsspec.open(f'{url}/number')",
        "zarr.storage.FsspecStore.from_url(url, read_only=True)",
    ],
)
def test_forwarded_fsspec_object_pins_only_its_own_dataset(cluster, tmp_path, expression):
    names = [publish_first_version(cluster) for _ in range(2)]
    code = f"""
        import pickle, sys, fsspec, zarr
        fsspec.filesystem("pinch").cat_file(f"{{sys.argv[2]}}/number")
        url = f"pinch://{{sys.argv[1]}}"
        print(pickle.dumps({expression}).hex())
    """
    pickled = run_script(cluster, code, tmp_path, *names).stdout
    for name in names:
        publish_second_version(cluster, name)
    code = """
        import pickle, sys, pinch
        pickle.dumps(pickle.loads(bytes.fromhex(sys.argv[1])))
        print(*(pinch.open(name).version for name in sys.argv[2:]))
    """
    result = run_script(cluster, code, tmp_path, pickled, *names)
    assert result.stdout == f"{names[0]}@1 {names[1]}@2\n", result.stderr


def test_dask_worker_refuses_a_dataset_that_the_forwarding_run_has_not_pinned(cluster, tmp_path, arguments):
    code = """
    with pytest.raises(pinch.UsageError, match=f"reads {name}@1, but .* has not opened it"):
        client.submit(lambda item: item.fs.cat_file(f"{name}/number"), other_mapper).result()
    pinch.open(f"{name}@1")
    assert client.submit(lambda item: item.fs.cat_file(f"{name}/number"), other_mapper).result() == b"1"
    client.close()
    """
    result = run_script(cluster, START_WORKER + code, tmp_path, *arguments)
    assert result.returncode == 0, result.stderr


def test_forwarding_without_the_cluster_fails_no_run_and_allows_no_read_by_another_run(tmp_path):
    code = """
        pickle.dumps([file, mapper])
        for function, item in [(lambda item: item.read(), file), (read_mapper, mapper)]:
            with pytest.raises(pinch.UsageError, match="has not opened it"):
                client.submit(function, item).result()
        client.close()
    """
    with Cluster(tmp_path / "cluster") as cluster:
        name, other_name = (publish_first_version(cluster) for _ in range(2))
        saved_objects = run_script(cluster, SAVE_OBJECTS, tmp_path, name, other_name).stdout.strip()
        cluster.kill_nodes(*cluster.metadata_names)
        result = run_script(cluster, dedent(START_WORKER) + dedent(code), tmp_path, name, saved_objects)
    assert result.returncode == 0, result.stderr


def test_dask_worker_reads_a_refused_pickle_for_a_client_of_its_version(cluster, tmp_path, arguments):
    """A run without the cluster also saves a conflict entry."""
    code = """
        import pickle, sys, pinch
        pinch.open(f"{sys.argv[1]}@2")
        print(pickle.dumps(pickle.loads(bytes.fromhex(sys.argv[2]))).hex())
    """
    saved_objects = run_script(cluster, code, tmp_path, *arguments).stdout
    code = """
    pinch.open(f"{name}@1")
    assert client.submit(lambda item: item.read(), file).result() == b"1"
    assert client.submit(read_mapper, mapper).result() == b"1"
    client.close()
    """
    result = run_script(cluster, START_WORKER + code, tmp_path, arguments[0], saved_objects)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    "statement",
    [
        "pass",
        pytest.param(
            "listener = socket.create_server(('127.0.0.1', 0))",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="F328: a sender with a socket may be a worker"
            ),
        ),
    ],
)
def test_other_worker_reads_a_refused_pickle_from_a_run_of_its_version(
    cluster, tmp_path, arguments, statement
):
    code = """
        import pickle, sys, pinch
        pinch.open(f"{sys.argv[1]}@2")
        print(pickle.dumps(pickle.loads(bytes.fromhex(sys.argv[2]))).hex())
    """
    saved_objects = run_script(cluster, code, tmp_path, *arguments).stdout
    sender_code = code.replace("@2", "@1").replace("pinch\n", f"pinch, socket; {statement}\n", 1)
    sender = run_script(cluster, sender_code, tmp_path, arguments[0], saved_objects)
    code = """
        import pickle, socket, sys
        listener = socket.create_server(("127.0.0.1", 0))
        file, mapper, _ = pickle.loads(bytes.fromhex(sys.argv[1]))
        print(file.read(), mapper["number"])
    """
    result = run_script(cluster, code, tmp_path, sender.stdout)
    if sender.returncode or (result.returncode and "the run that pickled it" not in result.stderr):
        pytest.fail(sender.stderr + result.stderr)
    assert (result.returncode, result.stdout) == (0, "b'1' b'1'\n"), result.stderr
