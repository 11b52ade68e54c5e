"""`pinch cluster`, `pinch node` and the two `serve` commands."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil
import pytest

from pinch.common.system.files import read_checked_file, write_checked_file
from pinch.common.transport.addresses import format_address, parse_address
from pinch.server.metadata.backup import Backup
from pinch.tools.cluster.ports import reserve_port
from pinch.tools.cluster.processes import find_process, load_local_cluster
from tests.support.cluster import run_pinch
from tests.support.trees import write_tree
from tests.support.waiting import wait_until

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


@pytest.mark.node_fault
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


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("", "expected 1 to 2048 nodes"),
        ("a {0}\na {1}", "a is listed twice"),
        ("a {0}\nb {0}", "the same address"),
        ("a {0}\n../b {1}", "invalid node '../b"),
        ("a {0}\nstorage-0 {1}", "storage-0 already exists"),
    ],
)
def test_node_list_with_an_error_adds_nothing(cluster, rows, message):
    with reserve_port("127.0.0.1") as first, reserve_port("127.0.0.1") as second:
        rows = rows.format(*(format_address(*item.getsockname()) for item in (first, second)))
        result = cluster.run_pinch("node", "add", cluster.directory, "--file", "-", input=rows, check=False)
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr
    assert len(cluster.get_status().storage_nodes) == len(cluster.storage_names)
    assert not (cluster.directory / "nodes/a").exists()


def test_many_nodes_are_added_in_one_epoch(create_cluster, tmp_path):
    cluster = create_cluster(2)
    epoch = cluster.wait_until_healthy().epoch
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port("127.0.0.1")).getsockname()[1] for _ in range(30)]
        rows = "".join(f"store-{port},127.0.0.1:{port},rack-{port % 3}\r\n" for port in ports)
        (tmp_path / "nodes.csv").write_text(f"# name,address,rack\r\n{rows}\r\n", "utf-8-sig")
        command = ["node", "add", cluster.directory, "--file", tmp_path / "nodes.csv"]
        key_files = [Path(line, "key.pem") for line in cluster.run_pinch(*command).stdout.splitlines()]
        keys = [path.read_text() for path in key_files]
        cluster.run_pinch(*command)
        status = cluster.get_status()
    assert (status.epoch, len(status.storage_nodes), len(set(keys))) == (epoch + 1, 32, 30)
    assert [path.read_text() for path in key_files] == keys


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--data-directory", "/occupied"], "neither empty nor"),
        (["--data-directory", "/srv/100%"], "special in a systemd unit"),
        (["--data-directory", "/srv/a", "--bootstrap"], "only to metadata replicas"),
        (["--data-directory", "/srv/a", "--user", "no-such-user"], "useradd"),
    ],
)
def test_refused_join_installs_nothing(cluster, tmp_path, options, message):
    write_tree(tmp_path / "occupied", {"file": b""})
    node_directory = cluster.directory / "nodes/storage-0"
    result = run_pinch(
        "node", "join", node_directory, "--root", tmp_path, "--user=root", *options, check=False
    )
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr
    assert os.listdir(tmp_path) == ["occupied"]


def test_damaged_or_foreign_backup_is_refused(cluster, tmp_path):
    backup_file = tmp_path / "backup"
    cluster.run_pinch("metadata", "backup", backup_file)
    assert "already exists" in cluster.run_pinch("metadata", "backup", backup_file, check=False).stderr
    backup = read_checked_file(backup_file, Backup)
    backup_file.write_bytes(backup_file.read_bytes()[:-1])
    assert "is damaged" in cluster.run_pinch("metadata", "restore", backup_file, check=False).stderr
    write_checked_file(backup_file, msgspec.structs.replace(backup, cluster_id="other"))
    assert "another cluster" in cluster.run_pinch("metadata", "restore", backup_file, check=False).stderr


def test_up_keeps_the_configuration_of_another_cluster(tmp_path):
    (tmp_path / "client.toml").write_text("token")
    result = run_pinch("cluster", "up", tmp_path, "--embedded-metadata", check=False)
    assert (result.returncode, "would be overwritten" in result.stderr) == (2, True)
    assert os.listdir(tmp_path) == ["client.toml"]
