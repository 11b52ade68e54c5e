"""`pinch cluster`, `pinch node` and the two `serve` commands."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys

import psutil
import pytest

from pinch.cluster.ports import reserve_port
from pinch.cluster.processes import find_process, load_local_cluster
from pinch.config import load_client_config
from pinch.transport.addresses import parse_address
from tests.support.cluster import PINCH_COMMAND, run_pinch
from tests.support.trees import create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata

TLS_SCRIPT = """
import pathlib, socket, sys
from tests.support.cluster import Cluster
from tests.support.trees import create_random_files

with Cluster(pathlib.Path(sys.argv[1]), 2, embedded_metadata=False, host="192.0.2.1") as cluster:
    files = create_random_files(2, 5_000_000, 0)
    assert cluster.read_files(cluster.publish_files(files).label) == files
    for node in cluster.nodes:
        host, port = node.address.split(":")
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(b"GET /v1/map HTTP/1.1\\r\\nHost: node\\r\\n\\r\\n")
            try:
                assert not connection.recv(4).startswith(b"HTTP")
            except ConnectionResetError:
                pass
"""


def test_up_restarts_only_stopped_nodes_and_down_stops_all(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    version = cluster.publish_files({"a": b"a" * 5000})
    before = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    assert [node["role"] for node in before] == ["metadata"] * 3 + ["storage"] * 2
    cluster.kill_nodes("storage-1")

    assert (
        run_pinch("cluster", "up", cluster.directory).stdout == f"export PINCH_CONFIG={cluster.config_file}\n"
    )
    after = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    assert after == [*before[:-1], {**before[-1], "pid": after[-1]["pid"]}]
    assert "0 under-replicated" in wait_until(
        lambda: (
            (result := cluster.run_pinch("cluster", "status", "--check", check=False)).returncode == 0
            and result.stdout
        )
    )

    processes = [psutil.Process(node["pid"]) for node in after]
    processes += [child for process in processes for child in process.children()]
    run_pinch("cluster", "down", cluster.directory)
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            assert process.status() == psutil.STATUS_ZOMBIE
    result = cluster.run_pinch("versions", check=False)
    assert (result.returncode, "no metadata replica is available" in result.stderr) == (69, True)
    run_pinch("cluster", "up", cluster.directory)
    assert cluster.read_files(version.label) == {"a": b"a" * 5000}


def test_failed_up_names_the_cause_and_leaves_nothing_running(create_cluster):
    cluster = create_cluster(2)
    run_pinch("cluster", "down", cluster.directory)
    with socket.create_server(parse_address(cluster.get_node("storage-1").address)):
        result = run_pinch("cluster", "up", cluster.directory, check=False)
    assert (result.returncode, "storage-1 exited: cannot listen on" in result.stderr) == (69, True)
    assert not any(map(find_process, load_local_cluster(cluster.directory).nodes))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up", "--storage-nodes", "1"], "--storage-nodes"),
        (["up", "--host", "0.0.0.0", "--embedded-metadata"], "wildcard"),
        (["up"], "etcd is not on PATH"),
        (["down"], "does not hold a local cluster"),
        (["create", "--metadata", "127.0.0.1:7000"], "pass --metadata 3 times"),
        (["create", "--metadata", "a b:7000"], "invalid address"),
    ],
)
def test_bad_arguments_create_nothing(tmp_path, arguments, message):
    result = run_pinch("cluster", *arguments, tmp_path, check=False, environment={**os.environ, "PATH": ""})
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr
    assert list(tmp_path.iterdir()) == []


def test_node_refuses_a_data_directory_that_is_in_use_or_foreign(cluster, tmp_path):
    command = ["storage", "serve", cluster.directory / "nodes/storage-0", "--data-directory"]
    result = run_pinch(*command, cluster.get_data_directory("storage-0"), check=False)
    assert (result.returncode, "another pinch process" in result.stderr) == (2, True)
    shutil.copy(cluster.get_data_directory("storage-1") / "identity.json", tmp_path)
    result = run_pinch(*command, tmp_path, check=False)
    assert (result.returncode, "belongs to another node" in result.stderr) == (2, True)


def test_non_loopback_cluster_serves_only_tls(tmp_path, pytestconfig):
    script = 'ip link set lo up && ip address add 192.0.2.1/32 dev lo && exec "$@"'
    command = [
        "unshare",
        "--map-root-user",
        "--net",
        "sh",
        "-c",
        script,
        "sh",
        sys.executable,
        "-c",
        TLS_SCRIPT,
        tmp_path,
    ]
    result = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def reserve_port_pair(stack):
    while True:
        port = stack.enter_context(reserve_port("127.0.0.1")).getsockname()[1]
        with contextlib.suppress(OSError):
            reservation = stack.enter_context(socket.socket())
            reservation.bind(("127.0.0.1", port + 1))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            return f"127.0.0.1:{port}"


def test_nodes_run_from_copied_directories(tmp_path):
    """The procedure of docs/operations.md for separate machines."""
    directory = tmp_path / "cluster"
    environment = {**os.environ, "PINCH_CONFIG": str(directory / "client.toml")}
    with contextlib.ExitStack() as stack:

        def start_node(role, name, *options):
            node_directory = shutil.move(directory / "nodes" / name, tmp_path / name)
            command = [role, "serve", node_directory, "--data-directory", tmp_path / f"{name}-data", *options]
            process = stack.enter_context(subprocess.Popen([*PINCH_COMMAND, *command]))
            stack.callback(process.terminate)

        run_pinch(
            "cluster", "create", directory, *(f"--metadata={reserve_port_pair(stack)}" for _ in range(3))
        )
        config = load_client_config(directory / "client.toml")
        for index in range(3):
            start_node("metadata", f"metadata-{index}", "--bootstrap")
        assert call_metadata(config, "GET", "/v1/placement")[0] == 200
        files = create_random_files(20, 5000, 0)
        source = write_tree(tmp_path / "source", files)
        assert (
            "2 failure domains"
            in run_pinch("publish", source, "study", environment=environment, check=False).stderr
        )
        for name in ("a", "b", "c"):
            run_pinch(
                "node", "add", directory, name, reserve_port_pair(stack), "--failure-domain", f"rack-{name}"
            )
            start_node("storage", name)
        assert run_pinch("publish", source, "study", environment=environment).stdout == "study@1\n"
        assert Run(config, "study").read_files() == files
        wait_until(
            lambda: json.loads(run_pinch("cluster", "status", directory, "--json").stdout)["is_healthy"]
        )
