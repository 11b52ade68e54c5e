"""What an operator installs by the runbooks: the package, nodes, and the files of Prometheus."""

import os
import pwd
import re
import resource
import tomllib
from pathlib import Path

import pytest

from pinch.common.errors import UsageError
from pinch.server.node.settings import load_node_settings
from pinch.tools.cluster import installation
from tests.faults.test_restore_faults import bootstrap_replicas, write_backup
from tests.support.users import NOBODY_ID

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def test_unreleased_changes_have_a_version_that_no_release_has():
    """pip skips a wheel whose version is installed, with status 0."""
    version = tomllib.loads((REPOSITORY_DIRECTORY / "pyproject.toml").read_text())["project"]["version"]
    headings = re.findall(r"^## (.+)", (REPOSITORY_DIRECTORY / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert headings[0] in ("Unreleased", version) and version not in headings[1:]


def test_new_monitoring_files_belong_to_the_owner_of_their_directory(cluster, tmp_path):
    os.chown(tmp_path, NOBODY_ID, NOBODY_ID)
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    assert {(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.iterdir()} == {
        (NOBODY_ID, NOBODY_ID)
    }
    assert (tmp_path / "token").stat().st_mode & 0o777 == 0o600


def test_failed_attempt_leaves_no_monitoring_file_that_a_rerun_keeps(cluster, tmp_path):
    def forbid_writes():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    assert cluster.run_pinch(
        "cluster", "monitoring", tmp_path, check=False, preexec_fn=forbid_writes
    ).returncode
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    assert "scrape_configs" in (tmp_path / "prometheus.yml").read_text()
    assert "alert:" in (tmp_path / "alerts.yml").read_text() and len(list(tmp_path.iterdir())) == 5


def test_monitoring_keeps_the_storage_targets_until_a_restore_is_complete(create_cluster, tmp_path):
    cluster = create_cluster(2)
    backup_file = write_backup(cluster, tmp_path)
    cluster.run_pinch("cluster", "monitoring", tmp_path / "existing")
    targets = (tmp_path / "existing/targets.json").read_text()
    bootstrap_replicas(cluster, cluster.metadata_names)
    result = cluster.run_pinch("cluster", "monitoring", tmp_path / "existing", check=False)
    assert (result.returncode, "pinch metadata restore" in result.stderr) == (69, True), result.stderr
    assert (tmp_path / "existing/targets.json").read_text() == targets
    for _ in range(2):  # A new cluster, which has no storage nodes either, can be monitored.
        cluster.run_pinch("cluster", "monitoring", tmp_path / "new")
    cluster.run_pinch("metadata", "restore", backup_file)
    cluster.run_pinch("cluster", "monitoring", tmp_path / "existing")
    assert (tmp_path / "existing/targets.json").read_text() == targets


def test_join_refuses_a_directory_that_the_user_cannot_enter(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(installation, "check_account", lambda account: None)  # This Python may be in /root.
    settings = load_node_settings(cluster.directory / "nodes/storage-0")
    arguments = (settings, Path("/disk/node"), pwd.getpwuid(NOBODY_ID).pw_name, False, tmp_path)
    (tmp_path / "disk").mkdir(0o700)
    with pytest.raises(UsageError, match=f"cannot enter {tmp_path}/disk"):
        installation.install_node(*arguments)
    assert [path.name for path in tmp_path.rglob("*")] == ["disk"]
    (tmp_path / "disk").chmod(0o711)
    installation.install_node(*arguments)


@pytest.mark.parametrize("data_directory", ["/disks/link", "/disks/link/node"])
def test_join_refuses_a_symlink_that_the_user_cannot_follow(cluster, tmp_path, monkeypatch, data_directory):
    monkeypatch.setattr(installation, "check_account", lambda account: None)  # This Python may be in /root.
    settings = load_node_settings(cluster.directory / "nodes/storage-0")
    arguments = (settings, Path(data_directory), pwd.getpwuid(NOBODY_ID).pw_name, False, tmp_path)
    installation.create_public_directory(tmp_path / "disks/private/disk")
    (tmp_path / "disks/link").symlink_to("private/disk")
    (tmp_path / "disks/private").chmod(0o700)
    with pytest.raises(UsageError, match=f"cannot follow the symlink {tmp_path}/disks/link"):
        installation.install_node(*arguments)
    (tmp_path / "disks/private").chmod(0o711)
    installation.install_node(*arguments)


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_monitoring_updates_a_linked_targets_file(cluster, tmp_path, create_link):
    """A hard link shares the inode, as a bind mount does."""
    (tmp_path / "linked.json").write_text("[]")
    create_link(tmp_path / "linked.json", tmp_path / "targets.json")
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    assert "storage-0" in (tmp_path / "linked.json").read_text()


def test_runbook_upgrades_a_worker_outside_the_environment_of_its_jobs():
    """A job imports lazily, so it would mix two releases."""
    operations = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text()
    section = operations.partition("## Upgrading")[2].partition("\n## ")[0]
    assert re.search(r"venv (/opt/pinch-VERSION) && \1/bin/pip install .*\nln -sf \1/bin/pinch ", section)
