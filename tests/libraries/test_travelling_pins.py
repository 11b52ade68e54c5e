"""A run's versions travel with its pickles and with the environment of the jobs that it submits."""

import json
import pickle
import shlex
import shutil
import subprocess
import sys

import pytest
import xarray

from tests.libraries.launching import run_command
from tests.support.cluster import PINCH_COMMAND, create_dataset_name, run_pinch
from tests.support.runs import Analysis, run_script, write_script
from tests.support.waiting import TIMEOUT_SECONDS

READ_VERSIONS = """
    import sys, pinch
    print(*(pinch.open(reference).open("number").read().decode() for reference in sys.argv[1:]))
"""
SAVE_ENVIRONMENT = """
    import json, os, sys, pinch
    for reference in sys.argv[1:]:
        pinch.open(reference)
    print(json.dumps(dict(os.environ)))
"""


def publish_first_version(cluster):
    name = cluster.publish_files({"number": b"1", "data.bin": bytes(1_000_000)}).dataset_name
    cluster.run_pinch("tag", f"{name}@1", "stable")
    return name


def publish_second_version(cluster, name):
    cluster.publish_files({"number": b"2", "data.bin": bytes(1_000_000)}, name)
    cluster.run_pinch("tag", "--force", f"{name}@2", "stable")


def run_job(environment, code, directory, *arguments):
    command = [sys.executable, write_script(directory, code), *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("suffix", ["", "@stable"])
def test_pickles_that_were_never_read_keep_the_version(cluster, tmp_path, suffix):
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    code = """
        import multiprocessing, pickle, sys, fsspec, pinch, zarr

        url, other_name, directory = sys.argv[1:]
        with multiprocessing.get_context("fork").Pool(1) as pool:  # Only the agent knows of this pin.
            pool.apply(pinch.open, [other_name])
        store = zarr.storage.FsspecStore.from_url(url, read_only=True)
        for index, item in enumerate([fsspec.open(f"{url}/number"), fsspec.get_mapper(url), store]):
            with open(f"{directory}/{index}.pickle", "wb") as file:
                pickle.dump(item, file)
    """
    result = run_script(cluster, code, tmp_path, f"pinch://{name}{suffix}", other_name, tmp_path)
    assert result.returncode == 0, result.stderr
    for item in (name, other_name):
        publish_second_version(cluster, item)
    for index, expression in enumerate(
        ["item.open().read()", "item['number']", "item.fs.sync_fs.cat_file(f'{item.path}/number')"]
    ):
        code = f"""
            import pickle, sys, pinch
            item = pickle.loads(pickle.dumps(pickle.load(open(sys.argv[1], "rb"))))
            filesystem = getattr(item.fs, "sync_fs", item.fs)
            print({expression}, filesystem.cat_file(f"{{sys.argv[2]}}/number"))
        """
        result = run_script(cluster, code, tmp_path, tmp_path / f"{index}.pickle", other_name)
        assert result.stdout == "b'1' b'1'\n", result.stderr


def test_saved_pickle_pins_no_other_dataset(cluster, tmp_path):
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    code = """
        import pickle, sys, fsspec, pinch
        pinch.open(f"{sys.argv[2]}@stable")
        dataset, mapper = pinch.open(sys.argv[1]), fsspec.get_mapper(f"pinch://{sys.argv[1]}")
        print(pickle.dumps([dataset, dataset.open("number"), dataset.get_store(), mapper]).hex())
    """
    pickled = run_script(cluster, code, tmp_path, name, other_name).stdout
    for item in (name, other_name):
        publish_second_version(cluster, item)
    code = """
        import pickle, sys, fsspec
        items = pickle.loads(bytes.fromhex(sys.argv[1]))
        print(*(fsspec.filesystem("pinch").cat_file(f"{item}/number").decode() for item in sys.argv[2:]))
        print(items[1].read().decode(), items[3]["number"].decode())
    """
    for suffix in ("", "@latest", "@stable"):
        result = run_script(cluster, code, tmp_path, pickled, other_name + suffix, name)
        assert result.stdout == "2 1\n1 1\n", result.stderr


def test_worker_of_another_version_refuses_a_pickle_at_its_first_use(cluster, tmp_path):
    name = publish_first_version(cluster)
    code = """
        import pickle, sys, fsspec, pinch
        dataset = pinch.open(sys.argv[1])
        print(pickle.dumps([dataset, dataset.open("number"), fsspec.get_mapper(f"pinch://{sys.argv[1]}")]).hex())
    """
    pickled = run_script(cluster, code, tmp_path, name).stdout
    publish_second_version(cluster, name)
    code = """
        import pickle, sys, fsspec, pinch, pytest

        own_mapper = fsspec.get_mapper(f"pinch://{sys.argv[1]}")
        assert own_mapper["number"] == b"2"
        dataset, file, mapper = pickle.loads(bytes.fromhex(sys.argv[2]))
        for read in (dataset.listdir, file.read, lambda: mapper["number"]):
            with pytest.raises(pinch.UsageError, match="has pinned"):
                read()
        assert own_mapper["number"] == b"2"
    """
    result = run_script(cluster, code, tmp_path, name, pickled)
    assert result.returncode == 0, result.stderr


def test_pickles_of_the_previous_release_open(cluster, tmp_path):
    version = cluster.publish_files({"number": b"1"})
    cluster.publish_files({"number": b"2"}, version.dataset_name)
    label, digest = version.label, version.manifest_digest
    reader = f"cpinch.worker.client.attachment\nrestore_reader\n(V{label}\nV{digest}\ntR."
    filesystem = f"cfsspec\nfilesystem\n(Vpinch\ntR{pickle.dumps({label: digest}, 0)[:-1].decode()}b."
    code = """
        import pickle, sys, pinch
        print(pickle.loads(sys.argv[3].encode()).cat_file(f"{sys.argv[1]}/number"))
        print(pinch.Dataset(pickle.loads(sys.argv[2].encode())).open("number").read())
    """
    result = run_script(cluster, code, tmp_path, version.dataset_name, reader, filesystem)
    assert result.stdout == "b'1'\n" * 2, result.stderr


def test_pickled_file_system_has_the_classes_and_the_state_of_the_previous_release(cluster, tmp_path):
    """An exception in unpickling ends a dask worker."""
    version = cluster.publish_files({"number": b"1"})
    code = """
        import io, pickle, sys, fsspec

        class PreviousFileSystem(fsspec.AbstractFileSystem):
            def __setstate__(self, state):
                print(state)

        class PreviousUnpickler(pickle.Unpickler):
            def find_class(self, module, name):
                if name == "PinchFileSystem":
                    return PreviousFileSystem
                assert not module.startswith("pinch"), (module, name)
                return super().find_class(module, name)

        PreviousUnpickler(io.BytesIO(pickle.dumps(fsspec.open(f"pinch://{sys.argv[1]}/number")))).load()
    """
    result = run_script(cluster, code, tmp_path, version.dataset_name)
    expected_state = {version.label: version.manifest_digest}
    assert (result.returncode, result.stdout) == (0, f"{expected_state}\n"), result.stderr


@pytest.mark.parametrize("has_launcher", [True, False])
def test_submitted_job_reads_the_versions_of_its_run(cluster, tmp_path, has_launcher):
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    references = [name, f"{other_name}@stable"]
    if has_launcher:
        analysis = Analysis(cluster, name, SAVE_ENVIRONMENT, tmp_path, ["--no-mount"], references[1:])
        output = analysis.finish().stdout
    else:
        output = run_script(cluster, SAVE_ENVIRONMENT, tmp_path, *references).stdout
    environment = cluster.environment | {
        key: value for key, value in json.loads(output).items() if key.startswith("PINCH_")
    }
    environment.pop("PINCH_CACHE_DIR", None)
    for item in (name, other_name):
        publish_second_version(cluster, item)
    result = run_job(environment, READ_VERSIONS, tmp_path, *references, other_name)
    assert (result.returncode, result.stdout) == (0, "1 1 1\n"), result.stderr
    assert f"has pinned {name}@1" in run_job(environment, READ_VERSIONS, tmp_path, f"{name}@2").stderr
    code = """
        import contextlib, os, sys, pinch
        with contextlib.suppress(Exception):
            pinch.open(sys.argv[1], max_fetch="100kB", stall_timeout=0.1).open("data.bin").read()
    """
    assert run_job(environment, code, tmp_path, name).returncode == 69
    del environment["PINCH_AGENT"]
    if has_launcher:
        assert run_job(environment, READ_VERSIONS, tmp_path, *references).stdout == "1 1\n"
        del environment["PINCH_VERSION"]
    assert run_job(environment, READ_VERSIONS, tmp_path, *references).stdout == "2 2\n"


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_pool_ends_after_a_failure_although_its_tasks_have_handles(cluster, tmp_path, method):
    code = """
        import multiprocessing, sys, fsspec, pinch

        def count_bytes(dataset, *_):
            return len(dataset.open("data.bin").read())

        if __name__ == "__main__":
            dataset = pinch.open(sys.argv[1], max_fetch="100kB", stall_timeout=0.1)
            mapper = fsspec.get_mapper(f"pinch://{sys.argv[1]}")
            task = dataset, dataset.open("number"), dataset.get_store(), mapper
            with multiprocessing.get_context(sys.argv[2]).Pool(1) as pool:
                pool.starmap(count_bytes, [task] * 3, chunksize=1)
    """
    result = run_script(cluster, code, tmp_path, publish_first_version(cluster), method)
    assert result.returncode == 69 and "chunk 0 of data.bin" in result.stderr, result.stderr


@pytest.mark.parametrize("option", ["--nanny", "--no-nanny"])
def test_independent_dask_worker_reads_the_version_of_its_client_or_refuses(cluster, tmp_path, option):
    name = publish_first_version(cluster)
    publish_second_version(cluster, name)
    code = """
        import os, subprocess, sys, distributed, fsspec, pinch, pytest

        name, option = sys.argv[1:]
        read_url = lambda url: fsspec.open(url).open().read()
        with distributed.Client(n_workers=0, dashboard_address=None, host="127.0.0.1") as client:
            command = ["dask", "worker", client.scheduler.address, option, "--no-dashboard"]
            worker = subprocess.Popen([sys.executable, "-m", *command, "--host=127.0.0.1"])
            try:
                url = f"pinch://{name}/number"
                with pytest.raises(pinch.UsageError, match=f"write {name}@NUMBER"):
                    client.submit(read_url, url, pure=False).result()
                pinch.open(f"{name}@1")
                for _ in range(2):
                    assert client.submit(read_url, url, pure=False).result() == b"1"
                    assert client.submit(lambda file: file.open().read(), fsspec.open(url)).result() == b"1"
                    with pytest.raises(pinch.UsageError, match=f"write {name}@NUMBER"):
                        client.submit(read_url, f"pinch://{name}@stable/number", pure=False).result()
                assert client.submit(read_url, f"pinch://{name}@1/number").result() == b"1"
            finally:
                worker.terminate()
                worker.wait()
    """
    result = run_script(cluster, code, tmp_path, name, option)
    assert result.returncode == 0, result.stderr


def test_child_with_the_configuration_of_another_cluster_is_refused(cluster, create_cluster, tmp_path):
    name, other_cluster = publish_first_version(cluster), create_cluster(2)
    other_cluster.publish_files({"number": b"other"}, name)
    code = """
        import os, subprocess, sys, pinch
        pinch.open(sys.argv[1])
        code = f"import pinch; print(pinch.open({sys.argv[1]!r}).open('number').read())"
        for path in sys.argv[2:]:
            subprocess.run([sys.executable, "-c", code], env=os.environ | {"PINCH_CONFIG": path})
    """
    copy_path = shutil.copy(cluster.config_file, tmp_path)
    result = run_script(cluster, code, tmp_path, name, copy_path, other_cluster.config_file)
    assert result.stdout == "b'1'\n" and "in another cluster" in result.stderr, result.stderr


def test_relative_configuration_path_is_resolved_in_each_process(cluster, create_cluster, tmp_path):
    name, other_cluster = publish_first_version(cluster), create_cluster(2)
    other_cluster.publish_files({"number": b"other"}, name)
    for directory, item in {"own": cluster, "other": other_cluster}.items():
        (tmp_path / directory).mkdir()
        shutil.copy(item.config_file, tmp_path / directory / "client.toml")
    code = """
        import os, subprocess, sys, pinch
        os.chdir(sys.argv[2])
        os.environ["PINCH_CONFIG"] = "client.toml"
        pinch.open(sys.argv[1])
        code = f"import pinch; print(pinch.open({sys.argv[1]!r}).open('number').read())"
        for directory in (".", "..", "../other"):
            subprocess.run([sys.executable, "-c", code], cwd=directory)
    """
    result = run_script(cluster, code, tmp_path, name, tmp_path / "own")
    assert result.stdout == "b'1'\n" * 2 and "in another cluster" in result.stderr, result.stderr


@pytest.mark.pinned
def test_pool_ends_after_a_failure_although_zarr_2_reads_while_it_unpickles(cluster, tmp_path):
    code = "import zarr; zarr.open('source').array('values', [1] * 99_999, compressor=None)"
    run_command(cluster, [sys.executable, "-c", code], tmp_path, zarr_version=2)
    label = cluster.publish_directory(tmp_path / "source").label
    code = """
        import multiprocessing, operator, pickle, sys, pinch, zarr

        group = zarr.open(pinch.open(sys.argv[1], max_fetch="100kB", stall_timeout=0.1).get_store(), mode="r")
        assert pickle.loads(pickle.dumps(group))["values"].shape == (99_999,)
        assert pickle.loads(pickle.dumps(zarr.ones(3)))[:].sum() == 3
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.starmap(operator.getitem, [(group["values"], 0), (group, "values")] * 2, chunksize=1)
    """
    command = [sys.executable, write_script(tmp_path, code), label]
    result = run_command(cluster, command, tmp_path, zarr_version=2, expected_status=69)
    assert "chunk 0 of values/0" in result.stderr


def test_job_keeps_the_tags_and_other_datasets_of_a_run_that_never_imports_pinch(cluster, tmp_path):
    names = [publish_first_version(cluster) for _ in range(2)]
    references = [f"{name}@stable" for name in names]
    code = "import json, os; print(json.dumps(dict(os.environ)))"
    output = Analysis(cluster, references[0], code, tmp_path, ["--with", references[1]]).finish().stdout
    environment = json.loads(output) | dict.fromkeys(("TMPDIR", "PINCH_CACHE_DIR"), str(tmp_path))
    for name in names:
        publish_second_version(cluster, name)
    assert run_job(environment, READ_VERSIONS, tmp_path, *references, *names).stdout == "1 1 1 1\n"
    for reference in (*references, *names):
        assert run_pinch("cat", f"{reference}/number", environment=environment).stdout == "1"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a worker of an unknown task system cannot be told from a script",
)
def test_name_that_reaches_another_task_system_as_text_mixes_no_versions(cluster, tmp_path):
    name = publish_first_version(cluster)
    publish_second_version(cluster, name)
    code = """
        import subprocess, sys, pinch
        command = [sys.executable, "-c", "import pinch; print(pinch.open(input()).version)"]
        worker = subprocess.Popen(command, stdin=subprocess.PIPE, text=True)
        pinch.open(f"{sys.argv[1]}@1")
        worker.communicate(sys.argv[1])
    """
    result = run_script(cluster, code, tmp_path, name)
    if name not in result.stdout + result.stderr:
        pytest.fail(f"the worker neither opened nor refused {name}: {result}")
    assert f"{name}@2" not in result.stdout


def publish_arrays(cluster, directory, value, name):
    data = xarray.Dataset({"power": ("time", [value] * 200_000)})
    data.to_zarr(directory / "power.zarr", mode="w", zarr_format=2)
    data.to_netcdf(directory / "power.nc", engine="h5netcdf")
    cluster.publish_directory(directory, name)


def test_dask_keys_of_xarray_differ_between_versions(cluster, tmp_path):
    code = """
        import sys, xarray
        url = f"pinch://{sys.argv[1]}/power.zarr"
        print(xarray.open_zarr(url).power.data.name)
        print(xarray.open_dataset(url, engine="zarr", chunks={}).power.data.name)
    """
    name, outputs = create_dataset_name(), []
    for value in (1, 2):
        publish_arrays(cluster, tmp_path / "source", value, name)
        outputs += run_script(cluster, code, tmp_path, name).stdout.split()
    assert len(outputs) == 4 and not set(outputs[:2]) & set(outputs[2:])
    assert run_script(cluster, code, tmp_path, name).stdout.split() == outputs[2:]


def test_dask_scheduler_shares_no_key_between_versions(cluster, tmp_path):
    name = publish_first_version(cluster)
    publish_second_version(cluster, name)
    code = """
        import os, subprocess, sys, distributed, fsspec

        def read_number(client, name, version):
            filesystem = fsspec.filesystem("pinch")
            filesystem.info(f"{name}@{version}")
            return client.submit(lambda item: item.cat_file(f"{name}/number"), filesystem, key="same-key")

        if len(sys.argv) == 3:
            with distributed.Client(sys.argv[2]) as client:
                print(read_number(client, sys.argv[1], 2).result(), flush=True)
        else:
            environment = dict(os.environ)
            options = {"dashboard_address": None, "protocol": "tcp", "host": "127.0.0.1"}
            with distributed.Client(processes=False, **options) as client:
                future = read_number(client, sys.argv[1], 1)
                print(future.result(), flush=True)
                subprocess.run([sys.executable, *sys.argv, client.scheduler.address], env=environment)
    """
    result = run_script(cluster, code, tmp_path, name)
    assert result.stdout == "b'1'\n" and f"has tasks of {name}@1" in result.stderr, result.stderr


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_pool_ends_after_a_failure_although_xarray_reads_while_it_unpickles(cluster, tmp_path, method):
    publish_arrays(cluster, tmp_path / "source", 3, name := create_dataset_name())
    code = """
        import multiprocessing, pickle, sys, pinch, xarray

        def compute_mean(data):
            return float(data.power.mean())

        if __name__ == "__main__":
            file = pinch.open(sys.argv[1], max_fetch=sys.argv[3], stall_timeout=0.1).open("power.nc")
            data = pickle.loads(pickle.dumps(xarray.open_dataset(file, engine="h5netcdf")))
            with multiprocessing.get_context(sys.argv[2]).Pool(1) as pool:
                print(pool.map(compute_mean, [data] * 3, chunksize=1))
    """
    result = run_script(cluster, code, tmp_path, name, method, "1GB")
    assert result.stdout == "[3.0, 3.0, 3.0]\n", result.stderr
    result = run_script(cluster, code, tmp_path, name, method, "1MB")
    assert result.returncode == 69 and "in compute_mean" in result.stderr, result.stderr


SUBMIT_JOB = """
    import json, os, sys, pinch
    pinch.open(sys.argv[1])
    print(json.dumps(dict(os.environ)), flush=True)
    input()
"""


@pytest.mark.parametrize("has_launcher", [True, False])
@pytest.mark.parametrize(("submitter_job_id", "job_id"), [("", ""), ("7", "8"), ("7", "7")])
def test_job_on_the_same_machine_outlives_its_submitter(
    cluster, tmp_path, has_launcher, submitter_job_id, job_id
):
    """A step of the submitter's own batch job, as under srun, shares its agent instead."""
    name = publish_first_version(cluster)
    launcher = [*PINCH_COMMAND, "run", name, "--no-mount", "--"] * has_launcher
    command = [*launcher, sys.executable, write_script(tmp_path, SUBMIT_JOB), name]
    options = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE) | {"text": True}
    environment = cluster.environment | {"SLURM_JOB_ID": submitter_job_id}
    with subprocess.Popen(command, env=environment, **options) as submitter:
        variables = json.loads(submitter.stdout.readline()) | {"SLURM_JOB_ID": job_id}
        publish_second_version(cluster, name)
        code = f"""import os, sys, pinch
dataset = pinch.open({name!r})
print(os.environ["PINCH_AGENT"], flush=True)
if input():
    print(dataset.open("number").read())"""
        # The queue is the job's parent, and has none of the submitter's variables.
        queue_code = (
            "import json, subprocess, sys; exit(subprocess.call(sys.argv[2:], env=json.loads(sys.argv[1])))"
        )
        command = [sys.executable, "-c", queue_code, json.dumps(variables), sys.executable, "-c", code]
        with subprocess.Popen(command, **options) as job:
            shares_agent = job.stdout.readline().strip() == variables["PINCH_AGENT"]
            assert shares_agent == (job_id == "7")
            if shares_agent:
                job.communicate("\n", TIMEOUT_SECONDS)
            submitter.communicate("\n", TIMEOUT_SECONDS)
            if not shares_agent:
                assert job.communicate("read\n", TIMEOUT_SECONDS)[0] == "b'1'\n"
    assert (submitter.returncode, job.returncode) == (0, 0)


def test_job_on_the_same_machine_keeps_a_version_that_only_the_agent_has(cluster, tmp_path):
    name, other_name = (publish_first_version(cluster) for _ in range(2))
    script = f'{shlex.join(PINCH_COMMAND)} cat {other_name}/number > /dev/null && exec "$@"'
    command = [*PINCH_COMMAND, "run", name, "--no-mount", "--", "sh", "-c", script, "sh", sys.executable]
    command += ["-c", "import json, os; print(json.dumps(dict(os.environ)), flush=True); input()"]
    options = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE) | {"text": True}
    with subprocess.Popen(command, env=cluster.environment, **options) as submitter:
        variables = submitter.stdout.readline()
        publish_second_version(cluster, other_name)
        queue_code = (
            "import json, subprocess, sys; exit(subprocess.call(sys.argv[2:], env=json.loads(sys.argv[1])))"
        )
        job_command = [sys.executable, write_script(tmp_path, READ_VERSIONS), other_name]
        command = [sys.executable, "-c", queue_code, variables, *job_command]
        job = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        submitter.communicate("\n", TIMEOUT_SECONDS)
    assert (job.returncode, job.stdout) == (0, "1\n"), job.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the submitter's environment lacks that pin")
def test_submitted_job_reads_a_version_that_only_a_worker_has_opened(cluster, tmp_path):
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    code = """
        import json, os, subprocess, sys, pinch
        pinch.open(sys.argv[1])
        subprocess.run([sys.executable, "-c", f"import pinch; pinch.open({sys.argv[2]!r})"], check=True)
        print(json.dumps(dict(os.environ)))
    """
    (result := run_script(cluster, code, tmp_path, name, other_name)).check_returncode()
    publish_second_version(cluster, other_name)
    (result := run_job(json.loads(result.stdout), READ_VERSIONS, tmp_path, other_name)).check_returncode()
    assert result.stdout == "1\n"
