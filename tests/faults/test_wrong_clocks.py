"""One node's wall clock is far off, as in the promise check that found the failures."""

import contextlib
import shutil
import subprocess
import uuid

import msgspec
import pytest

from pinch.model.protocol import AdmissionRequest
from pinch.server.node.settings import load_node_settings
from pinch.tools.cluster.processes import find_process
from tests.faults.test_restore_faults import bootstrap_replicas
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.trees import create_random_files
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run, call_metadata, send_request

FILES = create_random_files(10, 5000, 0)


def create_clock_prefix(directory, offset_days):
    """Return a command prefix that adds `offset_days` to `time.time` in a Python process."""
    (directory / "sitecustomize.py").write_text(
        f"import time\nget_time = time.time\ntime.time = lambda: get_time() + {offset_days} * 86400\n"
    )
    return ["sh", "-c", 'PYTHONPATH="$0${PYTHONPATH:+:$PYTHONPATH}" exec "$@"', str(directory)]


@pytest.mark.parametrize(("name", "days"), [("metadata-0", -400), ("metadata-0", 400), ("storage-0", 40)])
def test_publishes_and_runs_survive_one_wrong_clock(create_cluster, tmp_path, name, days):
    cluster = create_cluster(2, embedded_metadata=False, revocation_interval_seconds=0.2)
    version = cluster.publish_files(FILES)
    cluster.kill_nodes(name)
    cluster.start_node(name, create_clock_prefix(tmp_path, days))
    cluster.wait_until_healthy()

    def are_capabilities_accepted():
        """The first replica issues the token and the capability."""
        token = cluster.run_pinch("token", "create", "--role", "publish", "--all-datasets").stdout.strip()
        if (
            send_request(
                cluster.config, cluster.config.metadata_addresses[0], "GET", "/v1/tags", token=token
            )[0]
            != 200
        ):
            return False
        run = Run(cluster.config, version.label)
        return all(
            run.request_chunk(node.address, version.root.chunk)[0] == 200 for node in run.cluster_map.nodes
        )

    wait_until(are_capabilities_accepted, "the clocks to agree")
    assert cluster.read_files(cluster.publish_files(FILES, create_dataset_name()).label) == FILES


def run_with_wrong_clock(cluster, directory, offset_days, *arguments):
    command = [*create_clock_prefix(directory, offset_days), *PINCH_COMMAND, *map(str, arguments)]
    subprocess.run(command, env=cluster.environment, check=True, timeout=TIMEOUT_SECONDS)


def get_token_status(cluster, name):
    token = load_node_settings(cluster.directory / "nodes" / name).token
    return call_metadata(cluster.config, "GET", "/v1/revocations", token=token)[0]


@pytest.mark.parametrize("case", ["running cluster", "stopped cluster", "rotation", "storage node"])
def test_revocation_covers_a_node_token_from_a_fast_clock(create_cluster, tmp_path, case):
    cluster = create_cluster(2)
    add_arguments = ["add", cluster.directory, "added", "127.0.0.1:1"]
    if case == "stopped cluster":
        cluster.kill_nodes("metadata-0")
    if case == "storage node":
        run_with_wrong_clock(cluster, tmp_path, 1, "node", *add_arguments)
        cluster.run_pinch("node", "remove", "added", "--force")
    else:
        run_with_wrong_clock(cluster, tmp_path, 1, "cache", *add_arguments, "--size=16MiB", "--site=east")
    if case == "rotation":
        cluster.run_pinch("cluster", "down", cluster.directory)
        run_with_wrong_clock(cluster, tmp_path, 1, "cluster", "rotate-keys", cluster.directory, "--yes")
    cluster.start_nodes()
    assert get_token_status(cluster, "added") == 200
    cluster.run_pinch("token", "revoke", "--user", "added")
    assert get_token_status(cluster, "added") == 401


def test_cache_node_with_a_revoked_name_can_be_added_again_by_a_slow_clock(create_cluster, tmp_path):
    cluster = create_cluster(2)
    arguments = ["cache", "add", cluster.directory, "added", "127.0.0.1:1", "--size=16MiB", "--site=east"]
    for _ in range(2):
        run_with_wrong_clock(cluster, tmp_path, -1, *arguments)
        assert get_token_status(cluster, "added") == 200
        cluster.run_pinch("token", "revoke", "--user", "added")
        assert get_token_status(cluster, "added") == 401
        shutil.rmtree(cluster.directory / "nodes/added")


def test_rotation_gives_a_revoked_cache_node_a_valid_token(create_cluster, tmp_path):
    cluster = create_cluster(2)
    cluster.run_pinch(
        "cache", "add", cluster.directory, "added", "127.0.0.1:1", "--size=16MiB", "--site=east"
    )
    cluster.run_pinch("token", "revoke", "--user", "added")
    cluster.run_pinch("cluster", "down", cluster.directory)
    run_with_wrong_clock(
        cluster, tmp_path, 1, "cluster", "rotate-keys", cluster.directory, "--yes"
    )  # A day later.
    cluster.start_nodes()
    assert get_token_status(cluster, "added") == 200


def test_restore_by_a_slow_clock_protects_earlier_jobs(create_cluster, tmp_path):
    cluster = create_cluster(2)
    label = cluster.publish_files(FILES).label
    cluster.run_pinch("metadata", "backup", tmp_path / "backup")
    bootstrap_replicas(cluster, cluster.metadata_names)
    run_with_wrong_clock(cluster, tmp_path, -40, "metadata", "restore", tmp_path / "backup")
    assert "but the restore of" in cluster.run_pinch("delete", label, check=False).stderr


def test_replica_that_starts_with_a_wrong_clock_while_another_is_down_admits_runs(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False)
    name = cluster.publish_files(FILES).dataset_name
    token = cluster.run_pinch("token", "create", "--role=read", "--all-datasets", "--days=30").stdout.strip()

    def request_admission():
        """Return None while the replica does not serve. A refusal at any time is a result."""
        request = AdmissionRequest(name, "1", uuid.uuid4().hex, None)
        address = cluster.get_node("metadata-1").address
        with contextlib.suppress(ConnectionError):
            response = send_request(cluster.config, address, "POST", "/v1/runs", request, token)
            return response[0] != 503 and response

    def has_compared_clocks():
        address = cluster.get_node("metadata-0").address
        body = send_request(cluster.config, address, "GET", "/v1/replica/cluster-time")[1]
        return body != msgspec.msgpack.encode(0.0)

    wait_until(has_compared_clocks, "the median of three clocks")
    cluster.kill_nodes("metadata-2")
    assert wait_until(request_admission, "an admission")[0] == 200
    find_process(cluster.get_node("metadata-1")).terminate()
    wait_until(lambda: find_process(cluster.get_node("metadata-1")) is None, "the exit")
    cluster.start_node("metadata-1", create_clock_prefix(tmp_path, 40))
    status, body = wait_until(request_admission, "an admission")
    assert status == 200, body
