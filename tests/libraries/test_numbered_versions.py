"""A URL, a handle or a pickle reads the same version in any process. A bare name does not travel."""

import json
import pickle
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.libraries.launching import create_analysis_command, run_command
from tests.support.cluster import PINCH_COMMAND, run_pinch
from tests.support.runs import Analysis, run_script, write_script
from tests.support.waiting import TIMEOUT_SECONDS

TRANSPORTS = ["same process", "fork", "spawn", "local dask", "standing dask"]
TRANSPORTS += ["program", "separate run", "forwarded pickle"]
READ_REFERENCES = """
    import sys, pinch
    for reference in sys.argv[1:]:
        try:
            print(pinch.open(reference or None).open("value").read().decode())
        except pinch.UsageError as error:
            print("pinned" if "has pinned" in str(error) else "refused")
"""
PRINT_ENVIRONMENT = "import json, os; print(json.dumps(dict(os.environ)), flush=True)"
# Like a batch system's daemon, the job's parent has none of the submitter's variables.
QUEUE = "import json, subprocess, sys; exit(subprocess.call(sys.argv[2:], env=json.loads(sys.argv[1])))"
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    from tests.libraries.version_readers import write_version

    return [write_version(tmp_path_factory.mktemp("source"), value) for value in (1, 2)]


def publish_first_version(cluster):
    name = cluster.publish_files({"value": b"1", "data.bin": bytes(1_000_000)}).dataset_name
    cluster.run_pinch("tag", f"{name}@1", "stable")
    return name


def publish_second_version(cluster, name):
    cluster.publish_files({"value": b"2", "data.bin": bytes(1_000_000)}, name)
    cluster.run_pinch("tag", "--force", f"{name}@2", "stable")


def run_job(environment, code, directory, *arguments):
    command = [sys.executable, write_script(directory, code), *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.pinned
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_number_reads_its_version_and_a_name_is_refused(cluster, sources, tmp_path, transport):
    from tests.libraries.version_readers import LIBRARIES

    name = cluster.publish_directory(sources[0]).dataset_name
    command = create_analysis_command("send_version", name, sources[1], transport)
    outcomes = json.loads(run_command(cluster, command, tmp_path).stdout)
    assert outcomes == {library: [1, 1, "refused", "refused"] for library in LIBRARIES}
    assert cluster.run_pinch("cat", f"{name}@latest/value").stdout == "2"


@pytest.mark.pinned
def test_dask_keys_differ_between_versions(cluster, sources, tmp_path):
    """A scheduler reuses the result of a key that it knows, whichever client has sent it."""
    code = """
        import sys, dask, dask.array, dask.bag, dask.dataframe, fsspec, pinch, xarray

        url, dataset = f"pinch://{sys.argv[1]}", pinch.open(sys.argv[1])
        for collection in (
            xarray.open_zarr(f"{url}/data.zarr").value.data,
            xarray.open_zarr(dataset.get_store("data.zarr")).value.data,
            xarray.open_dataset(f"{url}/data.zarr", engine="zarr", chunks={}).value.data,
            xarray.open_dataset(dataset.open("data.nc"), chunks={}).value.data,
            dask.array.from_zarr(f"{url}/data.zarr/value"),
            dask.dataframe.read_parquet(f"{url}/table.parquet"),
            dask.bag.read_text(f"{url}/value"),
            dask.delayed(len, pure=True)(fsspec.get_mapper(url)),
            dask.delayed(repr, pure=True)(dataset),
        ):
            print(collection.__dask_keys__())
    """
    name = cluster.publish_directory(sources[0]).dataset_name
    cluster.publish_directory(sources[1], name)
    first, second = (run_script(cluster, code, tmp_path, f"{name}@{number}") for number in (1, 2))
    keys = (first.stdout + second.stdout).splitlines()
    assert len(set(keys)) == len(keys) == 18, first.stderr


@pytest.mark.pinned
def test_copies_of_a_file_system_equal_it(cluster, sources, tmp_path):
    code = """
        import copy, pickle, sys, fsspec
        from tests.libraries.version_readers import Archive

        url = f"pinch://{sys.argv[1]}"
        for filesystem in (
            fsspec.filesystem("pinch"),
            fsspec.filesystem("reference", fo={"value": [f"{url}/value"]}),
            fsspec.filesystem("dir", path=sys.argv[1], target_protocol="pinch"),
            fsspec.filesystem("zip", fo=f"{url}/archive.zip"),
            Archive(f"{url}/archive.zip"),
        ):
            path = f"{url}/value" if filesystem.protocol == "pinch" else "value"
            assert filesystem.cat_file(path) == b"1"
            json_copy = fsspec.AbstractFileSystem.from_json(filesystem.to_json())
            for item in (pickle.loads(pickle.dumps(filesystem)), copy.deepcopy(filesystem), json_copy):
                assert (item, hash(item), item.cat_file(path)) == (filesystem, hash(filesystem), b"1")
    """
    label = cluster.publish_directory(sources[0]).label
    run_command(cluster, [sys.executable, write_script(tmp_path, code), label], tmp_path)


def test_no_query_takes_a_name_for_an_absent_path(cluster, tmp_path):
    code = """
        import sys, fsspec, pinch, pytest

        filesystem = fsspec.filesystem("pinch")
        assert filesystem.exists(f"{sys.argv[1]}@1/value")
        for suffix in ("", "@latest", "@stable"):
            for method in "exists lexists isfile isdir info ls find glob du cat open".split():
                with pytest.raises(pinch.UsageError, match=f"write pinch://{sys.argv[1]}@NUMBER/value"):
                    getattr(filesystem, method)(f"{sys.argv[1]}{suffix}/value")
    """
    name = publish_first_version(cluster)
    result = run_script(cluster, code, tmp_path, name)
    assert result.returncode == 0, result.stderr
    Analysis(cluster, name, code, tmp_path, ["--no-mount"], [name]).finish()


def test_names_are_refused_without_a_launcher(cluster, tmp_path):
    name = publish_first_version(cluster)
    references = [name, f"{name}@stable", f"{name}@latest", "", f"{name}@1", name, f"{name}@2"]
    result = run_script(cluster, READ_REFERENCES, tmp_path, *references)
    assert result.stdout.split() == [*["refused"] * 4, "1", "refused"], result.stderr
    assert result.returncode == 2 and "has pinned" in result.stderr  # That refusal never returns.


def test_names_mean_the_versions_of_the_run(cluster, tmp_path):
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    code = """
        import subprocess, sys, pinch, pytest

        name, other_name = sys.argv[1:]
        print(pinch.resolve(other_name), flush=True)
        input()
        for reference in (name, f"{name}@stable", f"{name}@latest", f"{name}@1"):
            assert pinch.resolve(reference) == pinch.open(reference).version == pinch.open().version
        code = "import pinch, sys; print(*(pinch.open(name).get_url('value') for name in sys.argv[1:]))"
        subprocess.run([sys.executable, "-c", code, name, other_name], check=True)
    """
    analysis = Analysis(cluster, f"{name}@stable", code, tmp_path, ["--no-mount"], [name, other_name])
    assert analysis.process.stdout.readline() == f"{other_name}@1\n"
    for item in (name, other_name):
        publish_second_version(cluster, item)
    assert analysis.finish(0, "\n").stdout == f"pinch://{name}@1/value pinch://{other_name}@1/value\n"


@pytest.mark.parametrize("function_name", ["open", "resolve"])
@pytest.mark.parametrize("reference", ["{name}@2", "{other_name}@stable"])
def test_caught_refusal_of_another_version_fails_the_run(cluster, tmp_path, function_name, reference):
    name, other_name = publish_first_version(cluster), publish_first_version(cluster)
    for item in (name, other_name):
        publish_second_version(cluster, item)
    code = f"""
        import pinch, pytest

        pinch.open("{other_name}@1")
        reference = "{reference.format(name=name, other_name=other_name)}"
        print(pytest.raises(pinch.UsageError, pinch.{function_name}, reference).match("has pinned"))
    """
    outcome = Analysis(cluster, f"{name}@1", code, tmp_path, ["--no-mount"]).finish(69)
    assert outcome.stdout == "True\n" and "has pinned" in outcome.report["failure"]


def test_resolve_without_a_launcher_opens_nothing(cluster, tmp_path):
    code = """
        import asyncio, os, sys, pinch, pytest

        async def resolve_references():  # A notebook's cell runs in an event loop too.
            return [pinch.resolve(sys.argv[1] + suffix) for suffix in ("", "@latest", "@old", "@1")]

        print(*asyncio.run(resolve_references()))
        for suffix in ("-absent", "@3", "@absent"):
            pytest.raises(pinch.NotFoundError, pinch.resolve, sys.argv[1] + suffix)
        assert "PINCH_AGENT" not in os.environ
        pinch.open(sys.argv[1] + "@1")
        print(*asyncio.run(resolve_references()))
    """
    name = publish_first_version(cluster)
    publish_second_version(cluster, name)
    cluster.run_pinch("tag", f"{name}@1", "old")
    result = run_script(cluster, code, tmp_path, name)
    assert result.stdout.replace(f"{name}@", "") == "2 2 1 1\n1 2 1 1\n", result.stderr


def test_run_of_another_version_refuses_a_pickle_at_its_first_use(cluster, tmp_path):
    name = publish_first_version(cluster)
    code = """
        import pickle, sys, fsspec, pinch
        dataset = pinch.open(sys.argv[1])
        print(pickle.dumps([dataset, dataset.open("value"), fsspec.get_mapper(dataset.get_url())]).hex())
    """
    pickled = run_script(cluster, code, tmp_path, f"{name}@1").stdout
    publish_second_version(cluster, name)
    code = """
        import contextlib, pickle, sys, fsspec

        own_mapper = fsspec.get_mapper(f"pinch://{sys.argv[1]}")
        assert own_mapper["value"] == b"2"
        dataset, file, mapper = pickle.loads(bytes.fromhex(sys.argv[2]))
        print(own_mapper["value"], flush=True)
        with contextlib.suppress(Exception):
            print([dataset.listdir, file.read, lambda: mapper["value"]][int(sys.argv[3])]())
    """
    for index in range(3):
        result = run_script(cluster, code, tmp_path, f"{name}@2", pickled, index)
        assert (result.returncode, result.stdout) == (2, "b'2'\n") and "has pinned" in result.stderr
    code = """
        import pickle, sys, fsspec, pinch, pytest

        own_mapper = fsspec.get_mapper(f"pinch://{sys.argv[1]}")
        assert own_mapper["value"] == b"2"
        dataset, file, mapper = pickle.loads(bytes.fromhex(sys.argv[2]))
        for read in (dataset.listdir, file.read, lambda: mapper["value"]):
            pytest.raises(pinch.UsageError, read).match("has pinned")
        # The run has failed, so its own version raises that failure, and no KeyError.
        print(pytest.raises(pinch.PinchError, own_mapper.get, "value").match("has pinned"))
    """
    analysis = Analysis(cluster, f"{name}@2", code, tmp_path, ["--no-mount"], [f"{name}@2", pickled])
    assert analysis.finish(69).stdout == "True\n"


@pytest.mark.pinned
def test_standing_worker_gives_no_library_another_version(cluster, sources, tmp_path):
    """The worker has read version 2 for an earlier task. No library may return that, or a fill value."""
    code = """
        import json, pickle, subprocess, sys, dask, distributed
        from tests.libraries.version_readers import LIBRARIES

        def read_object(library, data):
            try:
                with dask.config.set(scheduler="synchronous"):
                    return int(LIBRARIES[library][1](pickle.loads(data)))
            except Exception as error:
                return "refused" if "has pinned" in f"{error} {error.__cause__}" else repr(error)

        name, *numbers = sys.argv[1:]
        if len(numbers) == 1:
            url = f"pinch://{name}@{numbers[0]}"
            pickles = {library: pickle.dumps(create(url)) for library, (create, _) in LIBRARIES.items()}
            pickle.dump(pickles, sys.stdout.buffer)
        else:
            command = ["env", "-u", "PINCH_AGENT", "-u", "PINCH_VERSION", sys.executable, __file__, name]
            outputs = [subprocess.check_output([*command, item]) for item in numbers]
            with distributed.Client(processes=False, dashboard_address=None) as client:
                for pickles in map(pickle.loads, outputs):
                    futures = (client.submit(read_object, *item, pure=False) for item in pickles.items())
                    print(json.dumps(dict(zip(pickles, (future.result() for future in futures)))))
    """
    from tests.libraries.version_readers import LIBRARIES

    name = cluster.publish_directory(sources[0]).dataset_name
    cluster.publish_directory(sources[1], name)
    command = [sys.executable, write_script(tmp_path, code), name, 2, 1]
    output = run_command(cluster, command, tmp_path, f"{name}@2", ["--no-mount"], expected_status=69).stdout
    own_outcomes, other_outcomes = map(json.loads, output.splitlines())
    assert own_outcomes == dict.fromkeys(LIBRARIES, 2)
    assert other_outcomes == dict.fromkeys(LIBRARIES, "refused")


@pytest.mark.pinned
def test_worker_without_a_launcher_returns_nothing_of_another_version(cluster, sources, tmp_path):
    """A refusal ends the worker's process, so each library has its own. That has read version 2 before."""
    code = """
        import pickle, sys, dask, distributed
        from tests.libraries.version_readers import LIBRARIES

        def read_object(library, data):
            try:
                with dask.config.set(scheduler="synchronous"):
                    return int(LIBRARIES[library][1](pickle.loads(data)))
            except Exception as error:
                return repr(error)

        if sys.argv[1] == "create":
            url = f"pinch://{sys.argv[2]}"
            pickles = {library: pickle.dumps(create(url)) for library, (create, _) in LIBRARIES.items()}
            with open(sys.argv[2], "wb") as file:
                pickle.dump(pickles, file)
            sys.exit()
        library, *paths = sys.argv[1:]
        with distributed.Client(processes=False, dashboard_address=None) as client:
            for path in paths:
                with open(path, "rb") as file:
                    future = client.submit(read_object, library, pickle.load(file)[library])
                print(future.result(), flush=True)
    """
    from tests.libraries.version_readers import LIBRARIES

    name = cluster.publish_directory(sources[0]).dataset_name
    cluster.publish_directory(sources[1], name)
    command, labels = [sys.executable, write_script(tmp_path, code)], [f"{name}@2", f"{name}@1"]
    for label in labels:
        run_command(cluster, [*command, "create", label], tmp_path)

    def run_worker(library):
        result = run_command(cluster, [*command, library, *labels], tmp_path, expected_status=2)
        assert result.stdout == "2\n" and "has pinned" in result.stderr, library

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(run_worker, LIBRARIES))


@pytest.mark.pinned
@pytest.mark.parametrize("zarr_version", [2, 3])
def test_zarr_takes_no_refusal_for_an_absent_chunk(cluster, sources, tmp_path, zarr_version):
    """The array is open already, so only its chunks' reads can be refused."""
    code = """
        import pickle, sys, fsspec, pinch, pytest, zarr

        url, mode = f"pinch://{sys.argv[1]}", sys.argv[2]
        if mode == "create":
            print(pickle.dumps(zarr.open(f"{url}@1/data.zarr/value", mode="r")).hex())
        elif mode == "read":
            print(pickle.loads(bytes.fromhex(sys.argv[3]))[0])
        else:
            pytest.raises(pinch.UsageError, zarr.open, f"{url}/data.zarr", mode="r").match("version number")
            print(zarr.open(f"{url}@2/data.zarr/value", mode="r")[0])
            with pytest.raises(pinch.UsageError, match="has pinned"):
                pickle.loads(bytes.fromhex(sys.argv[3]))[0]
            print("refused")
    """
    name = cluster.publish_directory(sources[0]).dataset_name
    cluster.publish_directory(sources[1], name)

    def run_reader(*arguments, **options):
        command = [sys.executable, write_script(tmp_path, code), name, *arguments]
        return run_command(cluster, command, tmp_path, zarr_version=zarr_version, **options).stdout.strip()

    pickled = run_reader("create")
    assert run_reader("read", pickled) == "1"
    assert run_reader("refuse", pickled, reference=f"{name}@2", expected_status=69) == "2\nrefused"
    assert run_reader("refuse", pickled, expected_status=2) == "2"  # Without a launcher, it never returns.


def test_pickles_of_earlier_releases_read_their_version_or_are_refused(cluster, tmp_path):
    """Such a file system has pins as its state and, from 9fa215b, as options. They resolve no bare name."""
    version = cluster.publish_files({"value": b"1"})
    cluster.publish_files({"value": b"2"}, version.dataset_name)
    code = """
        import pickle, sys, fsspec, pinch, pytest

        label, digest = sys.argv[1:]
        name = label.partition("@")[0]

        class EarlierFileSystem:
            def __init__(self, **options):
                self.options = options

            def __reduce__(self):
                arguments = fsspec.get_filesystem_class("pinch"), (), self.options
                return fsspec.spec.make_instance, arguments, {label: digest}

        reader = f"cpinch.worker.client.attachment\\nrestore_reader\\n(V{label}\\nV{digest}\\ntR."
        print(pinch.Dataset(pickle.loads(reader.encode())).open("value").read())
        for options in ({}, {"dataset_names": [name], "pins": {name: (label, digest)}}):
            filesystem = pickle.loads(pickle.dumps(EarlierFileSystem(**options)))
            print(filesystem.cat_file(f"{label}/value"))
            pytest.raises(pinch.UsageError, filesystem.cat_file, f"{name}/value").match("no version number")
    """
    result = run_script(cluster, code, tmp_path, version.label, version.manifest_digest)
    assert (result.returncode, result.stdout) == (0, "b'1'\n" * 3), result.stderr


def test_pickle_is_saved_again_without_the_cluster(cluster, create_cluster, tmp_path):
    """It still reads its version afterwards, and no version of that number in another cluster."""
    name, other_cluster = publish_first_version(cluster), create_cluster(2)
    other_cluster.publish_files({"value": b"other"}, name)
    code = "import pickle, sys, pinch; print(pickle.dumps(pinch.open(sys.argv[1]).open('value')).hex())"
    pickled = run_script(cluster, code, tmp_path, f"{name}@1").stdout
    pickled = pickle.dumps(pickle.loads(bytes.fromhex(pickled))).hex()  # This process has no $PINCH_CONFIG.
    code = "import pickle, sys; print(pickle.loads(bytes.fromhex(sys.argv[1])).read())"
    assert run_script(cluster, code, tmp_path, pickled).stdout == "b'1'\n"
    result = run_script(other_cluster, code, tmp_path, pickled)
    assert result.stdout == "" and "has the manifest digest" in result.stderr


def test_submitted_job_reads_the_versions_that_its_launcher_has_resolved(cluster, tmp_path):
    """The run has ended. Only its agent knew the version of the third dataset, so that name is refused."""
    names = [publish_first_version(cluster) for _ in range(3)]
    references = [f"{name}@stable" for name in names[:2]]
    code = f"import pinch; pinch.open({names[2]!r}); {PRINT_ENVIRONMENT}"
    output = Analysis(cluster, references[0], code, tmp_path, ["--with", references[1]]).finish().stdout
    environment = json.loads(output) | dict.fromkeys(("TMPDIR", "PINCH_CACHE_DIR"), str(tmp_path))
    for name in names:
        publish_second_version(cluster, name)
    result = run_job(environment, READ_REFERENCES, tmp_path, *references, "", *names)
    assert result.stdout.split() == [*"11111", "refused"], result.stderr
    results = [run_pinch("cat", f"{item}/value", environment=environment, check=False) for item in names]
    assert [(result.returncode, result.stdout) for result in results] == [(0, "1"), (0, "1"), (2, "")]
    for function_name in ("open", "resolve"):
        code = f"import pinch; pinch.{function_name}('{names[0]}@2')"
        assert "has pinned" in run_job(environment, code, tmp_path).stderr
    code = """
        import contextlib, pinch
        with contextlib.suppress(BaseException):
            pinch.open(max_fetch="100kB", stall_timeout=0.1).open("data.bin").read()
    """
    assert run_job(environment, code, tmp_path).returncode == 69
    del environment["PINCH_AGENT"], environment["PINCH_VERSION"]
    assert run_job(environment, READ_REFERENCES, tmp_path, *names).stdout.split() == ["refused"] * 3


@pytest.mark.parametrize("has_launcher", [True, False])
@pytest.mark.parametrize(("submitter_job_id", "job_id"), [("", ""), ("7", "8"), ("7", "7")])
def test_job_on_the_same_machine_outlives_its_submitter(
    cluster, tmp_path, has_launcher, submitter_job_id, job_id
):
    """A step of the submitter's own batch job, as under srun, shares its agent instead."""
    name = publish_first_version(cluster)
    launcher = [*PINCH_COMMAND, "run", name, "--no-mount", "--"] * has_launcher
    code = f"import pinch; pinch.open('{name}@1'); {PRINT_ENVIRONMENT}; input()"
    environment = cluster.environment | {"SLURM_JOB_ID": submitter_job_id}
    with subprocess.Popen([*launcher, sys.executable, "-c", code], env=environment, **PIPES) as submitter:
        variables = json.loads(submitter.stdout.readline()) | {"SLURM_JOB_ID": job_id}
        publish_second_version(cluster, name)
        code = """
            import os, sys, pinch
            dataset = pinch.open(sys.argv[1])
            print(os.environ["PINCH_AGENT"], flush=True)
            if input():
                print(dataset.open("value").read())
        """
        command = [sys.executable, write_script(tmp_path, code), name if has_launcher else f"{name}@1"]
        with subprocess.Popen([sys.executable, "-c", QUEUE, json.dumps(variables), *command], **PIPES) as job:
            shares_agent = job.stdout.readline().strip() == variables["PINCH_AGENT"]
            assert shares_agent == (job_id == "7")
            if shares_agent:
                job.communicate("\n", TIMEOUT_SECONDS)
            submitter.communicate("\n", TIMEOUT_SECONDS)
            if not shares_agent:
                assert job.communicate("read\n", TIMEOUT_SECONDS)[0] == "b'1'\n"
    assert (submitter.returncode, job.returncode) == (0, 0)


def test_step_that_outlives_its_launcher_cannot_swallow_a_failure(cluster, tmp_path):
    name, environment = publish_first_version(cluster), cluster.environment | {"SLURM_JOB_ID": "7"}
    launcher = [
        *PINCH_COMMAND,
        "run",
        name,
        "--no-mount",
        sys.executable,
        "-c",
        f"{PRINT_ENVIRONMENT}; input()",
    ]
    code = """
        import contextlib, pinch
        dataset = pinch.open()
        print(flush=True)
        input()
        with contextlib.suppress(BaseException):
            dataset.open("data.bin").read()
    """
    with subprocess.Popen(launcher, env=environment, **PIPES) as run:
        command = [
            sys.executable,
            "-c",
            QUEUE,
            run.stdout.readline(),
            sys.executable,
            write_script(tmp_path, code),
        ]
        with subprocess.Popen(command, **PIPES) as step:
            assert step.stdout.readline() == "\n"
            run.communicate("\n", TIMEOUT_SECONDS)
            step.communicate("\n", TIMEOUT_SECONDS)
    assert (run.returncode, step.returncode) == (0, 69)


def test_child_with_the_configuration_of_another_cluster_is_refused(cluster, create_cluster, tmp_path):
    """A relative $PINCH_CONFIG is resolved in each process."""
    name, other_cluster = publish_first_version(cluster), create_cluster(2)
    other_cluster.publish_files({"value": b"other"}, name)
    for directory, item in {"own": cluster, "other": other_cluster}.items():
        (tmp_path / directory).mkdir()
        shutil.copy(item.config_file, tmp_path / directory / "client.toml")
    code = """
        import os, subprocess, sys, pinch
        os.chdir(sys.argv[2])
        os.environ["PINCH_CONFIG"] = "client.toml"
        pinch.open(sys.argv[1])
        code = f"import pinch; print(pinch.open({sys.argv[1]!r}).open('value').read())"
        command = [sys.executable, "-c", code]
        for directory in (".", "..", "../other"):
            subprocess.run(command, cwd=directory)
        for path in sys.argv[3:]:
            subprocess.run(command, env=os.environ | {"PINCH_CONFIG": path})
    """
    paths = [tmp_path / "own", cluster.config_file, other_cluster.config_file]
    result = run_script(cluster, code, tmp_path, f"{name}@1", *paths)
    assert (result.stdout, result.stderr.count("NotFoundError: ")) == ("b'1'\n" * 3, 2), result.stderr
    assert "in another cluster" in result.stderr
