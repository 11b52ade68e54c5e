"""Adding, installing and retiring nodes, and rotating their keys, leave a cluster that starts."""

import contextlib
import os
import pwd
import shutil
import stat
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import connect_cluster
from pinch.server.node.settings import Tuning, load_node_settings
from pinch.tools.cluster import provisioning
from pinch.tools.cluster.installation import install_node
from pinch.tools.cluster.processes import load_local_cluster
from tests.support.cluster import PINCH_COMMAND, run_pinch
from tests.support.waiting import wait_until


@pytest.fixture
def cluster_directory(tmp_path):
    replica = provisioning.create_replica("metadata-0", "127.0.0.1:1")
    provisioning.create_cluster_directory(tmp_path / "lab", [replica], Tuning())
    run_pinch("cache", "add", tmp_path / "lab", "cache-1", "127.0.0.1:3", "--size", "16MiB", "--site", "east")
    return tmp_path / "lab"


def test_up_omits_a_retired_node(create_cluster):
    cluster = create_cluster(3)
    version = cluster.publish_files({"a.bin": b"a" * 100_000})
    cluster.run_pinch("node", "drain", "storage-2")
    cluster.wait_for_status(lambda status: status.storage_nodes[2].state == "drained")
    cluster.run_pinch("node", "remove", "storage-2")
    shutil.rmtree(cluster.directory / "nodes" / "storage-2")
    run_pinch("cluster", "down", cluster.directory)
    assert "2 storage nodes" in run_pinch("cluster", "up", cluster.directory, "--storage-nodes", "2").stderr
    assert cluster.read_files(version.label) == {"a.bin": b"a" * 100_000}
    run_pinch("cluster", "up", cluster.directory, "--storage-nodes", "3")
    assert [node.name for node in cluster.get_status().storage_nodes][1:] == ["storage-1", "storage-3"]


@pytest.mark.parametrize("host", ["127.0.0..1", "[:::1]", ".lab", "a" * 64 + ".lab", "127.0.0.256"])
def test_malformed_host_adds_no_node(create_cluster, host):
    cluster = create_cluster(2)
    result = run_pinch("node", "add", cluster.directory, "a", "127.0.0.1:1", "b", f"{host}:2", check=False)
    assert (result.returncode, len(cluster.get_status().storage_nodes)) == (2, 2)


def test_storage_node_cannot_take_the_name_of_a_cache_node(cluster_directory):
    result = run_pinch("node", "add", cluster_directory, "cache-1", "127.0.0.1:4", check=False)
    assert (result.returncode, "cache node" in result.stderr) == (2, True)


async def test_malformed_address_of_an_earlier_release_is_unavailable(cluster_directory):
    async with connect_cluster(
        provisioning.load_credentials(cluster_directory).create_admin_config()
    ) as client:
        with pytest.raises(UnavailableError):
            await client.http.send_request("[:::1]:1", "GET", "/v1/checkpoint", query={"epoch": 1})


def test_every_step_of_a_rotation_keeps_the_settings_of_a_cache_node(cluster_directory, monkeypatch):
    saved_settings, save_settings = [], provisioning.save_settings
    monkeypatch.setattr(
        provisioning,
        "save_settings",
        lambda settings: (saved_settings.append(settings), save_settings(settings)),
    )
    provisioning.rotate_keys(cluster_directory)
    assert {(item.site, item.cache_bytes) for item in saved_settings if item.role == "cache"} == {
        ("east", 16 << 20)
    }


def test_join_creates_directories_that_the_nodes_user_can_enter(cluster_directory, tmp_path):
    node_directory, root = cluster_directory / "nodes" / "cache-1", tmp_path / "image"
    options = [
        "--data-directory",
        "/srv/disk/pinch",
        "--user",
        pwd.getpwuid(os.getuid()).pw_name,
        "--root",
        root,
    ]
    run_pinch("node", "join", node_directory, *options, umask=0o077)
    paths = ["etc", "etc/pinch", "srv", "srv/disk", "srv/disk/pinch", "etc/pinch/cache-1"]
    assert [stat.S_IMODE((root / path).stat().st_mode) for path in paths] == [0o755] * 4 + [0o700] * 2


def test_cache_node_enrolls_again_after_a_rotation(create_cluster, tmp_path):
    cluster, directory = create_cluster(2), tmp_path / "cache"
    command = [
        *PINCH_COMMAND,
        "cache",
        "serve",
        directory,
        "--host",
        "127.0.0.1",
        "--size",
        "16MiB",
        "--site",
        "a",
    ]

    def start_cache_once(**variables):
        with subprocess.Popen(command, env=cluster.environment | variables) as process:
            try:
                wait_until(
                    lambda: (
                        process.poll() is not None
                        or "live" in cluster.run_pinch("cluster", "status").stdout.partition("cache-")[2]
                    )
                )
                assert process.poll() is None
            finally:
                process.kill()
        return load_node_settings(directory).name

    name = start_cache_once()
    run_pinch("cluster", "down", cluster.directory)
    run_pinch("cluster", "rotate-keys", cluster.directory, "--yes")
    run_pinch("cluster", "up", cluster.directory)
    assert start_cache_once() == name
    run_pinch("cluster", "down", cluster.directory)  # So that the status forgets the node.
    run_pinch("cluster", "up", cluster.directory)
    assert start_cache_once(PINCH_CONFIG=str(tmp_path / "deleted.toml")) == name


def test_join_gives_all_files_of_an_earlier_user_id_to_the_nodes_user(cluster_directory, tmp_path):
    settings = load_node_settings(cluster_directory / "nodes/cache-1")
    install_node(settings, Path("/data"), "root", False, tmp_path)
    (path := tmp_path / "data/chunks/dataset/00/chunk").parent.mkdir(parents=True)
    (outside := tmp_path / "outside").mkdir()
    path.touch()
    path.with_name("link").symlink_to(outside)
    for item in (outside, *(tmp_path / "data").rglob("*")):
        os.chown(item, 1, 1, follow_symlinks=False)
    install_node(settings, Path("/data"), "root", False, tmp_path)
    assert {item.lstat().st_uid for item in (tmp_path / "data").rglob("*")} == {0}
    assert outside.stat().st_uid == 1


KILLED_START = """
import os, signal, sys
from pathlib import Path
from pinch.tools.cluster import launcher

start_process = launcher.start_process
launcher.start_process = lambda *arguments, **options: (
    print(start_process(*arguments, **options).pid, flush=True), os.kill(os.getpid(), signal.SIGKILL)
)
launcher.start_cluster(Path(sys.argv[1]), 2, None, True)
"""


def test_up_that_is_killed_before_it_records_a_node_can_be_repeated(tmp_path):
    result = subprocess.run([sys.executable, "-c", KILLED_START, tmp_path / "lab"], stdout=subprocess.PIPE)
    process = psutil.Process(int(result.stdout))
    try:
        run_pinch("cluster", "up", tmp_path / "lab")
        assert load_local_cluster(tmp_path / "lab").nodes[0].pid == process.pid
    finally:
        run_pinch("cluster", "down", tmp_path / "lab", check=False)
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def test_revocation_of_an_empty_user_is_refused(cluster):
    result = cluster.run_pinch("token", "revoke", "--user", "", check=False)
    assert (result.returncode, "--user is empty" in result.stderr) == (2, True)
