"""A standing worker's results go to another run, so no failed read may return to it."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import zlib

import pytest

from pinch.worker.ipc.standing_workers import COMMAND_PATTERN
from tests.libraries.launching import create_variables
from tests.support.cluster import PINCH_COMMAND
from tests.support.gateways import OFFLINE_VARIABLES, start_isolated_cluster
from tests.support.object_store import create_client_environment, run_minio
from tests.support.runs import Analysis, run_script
from tests.support.trees import create_random_bytes
from tests.support.users import create_user_prefix
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

CONTENT = create_random_bytes(1_000_000, 1)
FILES = {
    "array/.zarray": b'{"zarr_format": 2, "shape": [1000000], "chunks": [1000000], "dtype": "|u1", '
    b'"order": "C", "fill_value": 0, "compressor": null, "filters": null}',
    "array/0": CONTENT,
}
INTERFACES = ["{data}", "{url}", "{http}"]
# Each line of the input is a task. Like Zarr 2, it turns an error into a value.
WORKER_CODE = """
    import sys, zlib, fsspec

    file_system, root = fsspec.url_to_fs(sys.argv[1])
    for line in sys.stdin:
        try:
            print(zlib.crc32(file_system.cat_file(f"{root}/{line.strip()}")), flush=True)
        except Exception:
            print("fill values", flush=True)
"""
CLIENT_CODE = """
    import sys, zlib, distributed, zarr

    with distributed.Client(n_workers=0, host="127.0.0.1", dashboard_address=None) as client:
        array = zarr.open(f"{sys.argv[1]}/array", mode="r")
        print(client.scheduler.address, flush=True)
        input()
        print(client.submit(lambda array: zlib.crc32(array[:]), array).result())
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_isolated_cluster(tmp_path_factory.mktemp("cluster")) as isolated_cluster:
        yield isolated_cluster


@contextlib.contextmanager
def hide_data_chunk(cluster, version):
    files = [path for paths in cluster.find_chunk_files(version.dataset_id).values() for path in paths]
    contents = {path: path.read_bytes() for path in files if path.stat().st_size >= len(CONTENT)}
    for path in contents:
        path.unlink()
    yield
    for path, content in contents.items():
        path.write_bytes(content)


def start_worker(cluster, label, url, directory, *options, code=WORKER_CODE, prefix=()):
    """Return the run, once it has done one task."""
    options = ["--no-prefetch", "--stall-timeout", "0.1", *options]
    variables = OFFLINE_VARIABLES | {"PINCH_ON_FAILURE": "wait"}
    worker = Analysis(cluster, label, code, directory, options, [url], prefix, variables)
    print("array/.zarray", file=worker.process.stdin, flush=True)
    assert worker.process.stdout.readline() == f"{zlib.crc32(FILES['array/.zarray'])}\n"
    return worker


def submit_stalled_task(worker, notice):
    print("array/0", file=worker.process.stdin, flush=True)
    worker.process.stdin.close()
    worker.process.stdin = None
    return next(line for line in worker.process.stderr if notice in line)


@pytest.mark.parametrize("url", INTERFACES)
def test_worker_waits_for_a_lost_chunk(cluster, tmp_path, url):
    version = cluster.publish_files(FILES)
    with hide_data_chunk(cluster, version):
        worker = start_worker(cluster, version.label, url, tmp_path)
        submit_stalled_task(worker, "waiting for chunk 0 of array/0")
    assert worker.finish(0, None).stdout == f"{zlib.crc32(CONTENT)}\n"


@pytest.mark.parametrize("url", INTERFACES)
def test_failed_run_is_ended_before_the_read_returns(cluster, tmp_path, url):
    worker = start_worker(cluster, cluster.publish_files(FILES).label, url, tmp_path, "--max-fetch", "100kB")
    submit_stalled_task(worker, "pinch limit")
    with pytest.raises(subprocess.TimeoutExpired):  # The stall timeout does not apply.
        worker.process.wait(1)
    worker.get_children()[0].kill()
    assert worker.finish(69, None).stdout == ""


@pytest.mark.parametrize("url", INTERFACES)
def test_worker_without_root_waits_and_is_ended(cluster, job_directory, on_node, url):
    """Its processes are in a user namespace, and its agent and gateway are not."""
    os.chmod(job_directory, 0o777)
    config = shutil.copyfile(cluster.config_file, job_directory / "client.toml")
    variables = [f"{name}={job_directory}" for name in ("TMPDIR", "PINCH_CACHE_DIR", "XDG_STATE_HOME")]
    prefix = [
        *on_node,
        *create_user_prefix(True),
        "env",
        "-C",
        job_directory,
        f"PINCH_CONFIG={config}",
        *variables,
    ]
    label = cluster.publish_files(FILES).label
    worker = start_worker(cluster, label, url, job_directory, "--max-fetch", "100kB", prefix=prefix)
    submit_stalled_task(worker, "pinch limit")
    with pytest.raises(subprocess.TimeoutExpired):
        worker.process.wait(1)
    worker.get_children()[0].kill()
    assert worker.finish(69, None).stdout == ""


def test_terminated_worker_gets_no_error_from_its_stalled_read(cluster, tmp_path):
    code = f"    import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN){WORKER_CODE}"
    label = cluster.publish_files(FILES).label
    worker = start_worker(cluster, label, "{data}", tmp_path, "--max-fetch", "100kB", code=code)
    submit_stalled_task(worker, "pinch limit")
    worker.process.send_signal(signal.SIGTERM)
    assert worker.finish(69, None).stdout == ""


def test_worker_is_ended_at_its_first_http_timeout(cluster, tmp_path):
    """It would return a value after its retries."""
    code = """
        import sys, time, urllib.request, zlib

        for line in sys.stdin:
            try:
                timeout = 0.5 if line == "array/0\\n" else None
                response = urllib.request.urlopen(f"{sys.argv[1]}/{line.strip()}", timeout=timeout)
                print(zlib.crc32(response.read()), flush=True)
            except OSError:
                time.sleep(30)
                print("fill values")
    """
    label = cluster.publish_files(FILES).label
    worker = start_worker(cluster, label, "{http}", tmp_path, "--max-fetch", "100kB", code=code)
    outcome = worker.finish(69, "array/0\n")
    assert outcome.stdout == "" and "has abandoned" in outcome.stderr


@pytest.mark.low_load
@pytest.mark.parametrize(("attempt_count", "expected_status"), [(100, 0), (2, 69), (1, 69)])
def test_worker_is_ended_only_if_its_sdk_gives_up(cluster, tmp_path, attempt_count, expected_status):
    """Two threads read one object, and each of their attempts times out until the chunk is back."""
    code = f"""
        import concurrent.futures, sys, time, zlib, boto3, botocore.config

        config = botocore.config.Config(read_timeout=1, retries={{"total_max_attempts": {attempt_count}}})
        client = boto3.client("s3", config=config)

        def read_object(key):
            try:
                return zlib.crc32(client.get_object(Bucket=sys.argv[1][5:], Key=key)["Body"].read())
            except Exception:
                time.sleep(60)

        for line in sys.stdin:
            results = concurrent.futures.ThreadPoolExecutor().map(read_object, [line.strip()] * 2)
            print(*set(results), flush=True)
    """
    version = cluster.publish_files(FILES)
    with hide_data_chunk(cluster, version):
        worker = start_worker(cluster, version.label, "{s3}", tmp_path, "--stall-timeout", "100", code=code)
        print("array/0", file=worker.process.stdin, flush=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            worker.process.wait(TIMEOUT_SECONDS if expected_status else 4)
    assert worker.finish(expected_status).stdout == ("" if expected_status else f"{zlib.crc32(CONTENT)}\n")


@pytest.mark.parametrize(
    ("command", "is_worker"),
    [
        ("/env/bin/python3\0/env/bin/dask\0worker\0address\0", True),
        ("python3.11\0-X\0dev\0-u\0-m\0distributed.cli.dask_worker\0", True),
        ("/env/bin/python\0/env/bin/dask-worker\0", True),
        ("dask worker [tcp://127.0.0.1:1]", True),
        ("python\0-m\0dask\0scheduler\0", False),
        ("python\0analysis.py\0--directory\0/scratch/dask-worker\0", False),
        ("python\0/scratch/dask-worker/analysis.py\0", False),
        ("bash\0-c\0dask worker address; python analysis.py\0", False),
    ],
    ids=repr,
)
def test_only_the_program_makes_a_process_a_worker(command, is_worker):
    assert bool(COMMAND_PATTERN.match(command.encode())) == is_worker


@contextlib.contextmanager
def start_dask_worker(cluster, prefix, client, directory, variables):
    """Yield the path of its log."""
    address, log_path = client.process.stdout.readline().strip(), directory / "worker.log"
    options = ["--no-dashboard", "--host", "127.0.0.1", "--local-directory", directory]
    command = [*prefix, sys.executable, "-m", "dask", "worker", address, *options]
    with (
        open(log_path, "w") as log,
        subprocess.Popen(command, env=cluster.environment | variables, stderr=log, cwd=directory) as worker,
    ):
        try:
            yield log_path
        finally:
            worker.terminate()
            worker.wait(TIMEOUT_SECONDS)


def test_dask_worker_in_a_run_of_its_own_gives_zarr_2_no_fill_values(cluster, tmp_path):
    version, variables = cluster.publish_files(FILES), create_variables(2)
    code = CLIENT_CODE.replace('f"{sys.argv[1]}/array"', 'zarr.storage.FSStore(f"{sys.argv[1]}/array")')
    prefix = [*PINCH_COMMAND, "run", version.label, "--stall-timeout", "0.1", "--"]
    with contextlib.ExitStack() as stack:
        with hide_data_chunk(cluster, version):
            client = Analysis(cluster, version.label, code, tmp_path, [], ["{data}"], variables=variables)
            log_path = stack.enter_context(start_dask_worker(cluster, prefix, client, tmp_path, variables))
            print(file=client.process.stdin, flush=True)
            wait_until(
                lambda: "waiting for chunk" in log_path.read_text() or client.process.poll() is not None
            )
        assert client.process.stdout.readline() == f"{zlib.crc32(CONTENT)}\n"
        client.process.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("zarr_version", [2, 3])
def test_pickled_store_keeps_the_endpoint_of_s3(cluster, tmp_path, zarr_version):
    label, variables = cluster.publish_files(FILES).label, create_variables(zarr_version) | OFFLINE_VARIABLES
    client = Analysis(cluster, label, CLIENT_CODE, tmp_path, [], ["{s3}"], variables=variables)
    other_store = dict.fromkeys(("AWS_ENDPOINT_URL", "FSSPEC_S3_ENDPOINT_URL"), "http://127.0.0.1:1")
    other_store |= dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), "dummy")
    with start_dask_worker(cluster, [], client, tmp_path, variables | other_store):
        print(file=client.process.stdin, flush=True)
        assert client.process.stdout.readline() == f"{zlib.crc32(CONTENT)}\n"
        assert client.process.wait(TIMEOUT_SECONDS) == 0


def test_other_store_does_not_take_the_bucket_for_an_absent_one(cluster, tmp_path):
    """obstore's pickle has no endpoint, and Zarr takes any 404 for an absent chunk."""
    code = """if True:
        import pickle, sys, obstore.store, zarr

        if sys.argv[1] == "read":
            print(pickle.loads(bytes.fromhex(input()))[0])
        else:
            store = zarr.storage.ObjectStore(obstore.store.from_url(f"{sys.argv[1]}/array"), read_only=True)
            print(pickle.dumps(zarr.open(store, mode="r")).hex())
    """
    label = cluster.publish_files(FILES).label
    command = ["run", label, "--", sys.executable, "-c", code, "{s3}"]
    pickled = cluster.run_pinch(*command, environment=cluster.environment | OFFLINE_VARIABLES).stdout
    with run_minio(tmp_path) as (port, _):
        variables = create_client_environment(port) | {"AWS_ALLOW_HTTP": "true"}
        command = [sys.executable, "-c", code, "read"]
        result = subprocess.run(command, env=variables, input=pickled, capture_output=True, text=True)
    assert result.stdout == "" and "InvalidBucketName" in result.stderr, result.stdout + result.stderr


def test_run_of_a_nanny_lasts_until_all_of_its_workers_are_restarted(cluster, tmp_path):
    code = """
        import subprocess, sys, distributed

        def read_value(label):
            import os, pinch
            return pinch.open(label).open("value").read().decode(), os.environ["PINCH_AGENT"]

        with distributed.Client(n_workers=0, host="127.0.0.1", dashboard_address=None) as client:
            options = [client.scheduler.address, "--no-dashboard", "--host", "127.0.0.1", "--nworkers", "2"]
            with subprocess.Popen([sys.executable, "-m", "dask", "worker", *options]) as worker:
                try:
                    client.wait_for_workers(2)
                    first, second = client.nthreads()
                    results = [client.run(read_value, f"{sys.argv[1]}@1", workers=[first])[first]]
                    results += client.run(read_value, f"{sys.argv[1]}@1", workers=[second]).values()
                    client.restart_workers([first])
                    results += client.run(read_value, f"{sys.argv[1]}@1").values()
                    client.restart()
                    results += client.run(read_value, f"{sys.argv[1]}@2").values()
                    print(*(value for value, _ in results), len({address for _, address in results}))
                finally:
                    worker.terminate()
    """
    name = cluster.publish_files({"value": b"1"}).dataset_name
    cluster.publish_files({"value": b"2"}, name)
    result = run_script(cluster, code, tmp_path, name)
    assert result.stdout == "1 1 1 1 2 2 1\n", result.stderr
