"""A run that pickles an unpickled object again reads no second version through a worker of another run."""

import pytest

from tests.libraries.test_travelling_pins import publish_first_version, publish_second_version
from tests.support.runs import run_script

SAVE_OBJECTS = """
    import pickle, sys, fsspec, pinch
    dataset = pinch.open(sys.argv[1])
    mappers = [fsspec.get_mapper(f"pinch://{name}") for name in sys.argv[1:]]
    print(pickle.dumps([dataset.open("number"), *mappers]).hex())
"""
# The worker starts before the script's agent, so it is a run of its own.
START_WORKER = """
    import atexit, pickle, subprocess, sys, distributed, pinch, pytest

    client = distributed.Client(n_workers=0, dashboard_address=None, host="127.0.0.1")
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
        with pytest.raises(pinch.UsageError, match=f"can read {name}@1"):
            pinch.open(reference)
    """
    result = run_script(cluster, START_WORKER + code, tmp_path, *arguments)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker does not know a task's client")
def test_name_as_text_mixes_no_versions_on_the_dask_cluster_of_another_script(cluster, tmp_path, arguments):
    code = """
        import os, subprocess, sys, distributed, pinch

        name, environment = sys.argv[1], dict(os.environ)
        if len(sys.argv) == 3:
            pinch.open(f"{name}@2")
            with distributed.Client(sys.argv[2]) as client:
                print(client.submit(lambda: pinch.open(name).version).result())
        else:
            pinch.open(f"{name}@1")
            options = {"dashboard_address": None, "protocol": "tcp", "host": "127.0.0.1"}
            with distributed.Client(processes=False, **options) as client:
                subprocess.run([sys.executable, *sys.argv, client.scheduler.address], env=environment)
    """
    name = arguments[0]
    result = run_script(cluster, code, tmp_path, name)
    if name not in result.stdout and "UsageError" not in result.stderr:
        pytest.fail(f"the worker neither opened nor refused {name}: {result}")
    assert f"{name}@1" not in result.stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sending a pickle looks like saving it")
def test_run_opens_no_other_version_than_another_task_system_has_read(cluster, tmp_path, arguments):
    code = """
        import pickle, subprocess, sys, pinch
        mapper = pickle.loads(bytes.fromhex(sys.argv[2]))[1]
        code = "import pickle, sys; print(pickle.load(sys.stdin.buffer)['number'])"
        subprocess.run([sys.executable, "-c", code], input=pickle.dumps(mapper))
        print(pinch.open(f"{sys.argv[1]}@stable").version)
    """
    result = run_script(cluster, code, tmp_path, *arguments)
    if not result.stdout.startswith("b'1'\n"):
        pytest.fail(f"the worker did not read version 1: {result}")
    assert f"{arguments[0]}@2" not in result.stdout
