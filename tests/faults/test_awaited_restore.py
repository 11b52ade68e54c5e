"""Replicas that were bootstrapped for a restore, and have not got all of it yet."""

import uuid

import pytest

from pinch.common.system.files import read_checked_file
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.status import ConflictError
from pinch.model.messages import TagRequest
from pinch.model.protocol import AdmissionRequest
from pinch.server.metadata.catalog import PLACEMENT_KEY
from pinch.server.storage.checkpoint import Checkpoint
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster import backup as backup_module
from pinch.tools.cluster.administration import call_cluster
from tests.faults.test_restore_faults import (
    FIRST_FILES,
    SECOND_FILES,
    bootstrap_replicas,
    restore_backup,
    wait_for_catalog,
    write_backup,
)
from tests.support.faults import replace_disk, save_disk
from tests.support.trees import write_tree
from tests.support.waiting import wait_until
from tests.support.wire import send_request


def interrupt_restore(cluster, backup, monkeypatch, is_interrupted):
    """Restore `backup` up to the first batch of records for which is_interrupted returns True."""
    send_original = MetadataClient.send_request

    async def send_until_interrupted(client, method, path, message=None, **options):
        if method == "POST" and is_interrupted(message):
            raise InterruptedError
        return await send_original(client, method, path, message, **options)

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(MetadataClient, "send_request", send_until_interrupted)
        call_cluster(lambda metadata: backup_module.restore_backup(metadata, backup, ()), cluster.config)


def test_dataset_is_not_reported_absent_before_the_restore(create_cluster, monkeypatch):
    def check_refusals(*requests):
        for request in [
            ("GET", "/v1/datasets/study/versions"),
            ("POST", "/v1/runs", AdmissionRequest("study", "", uuid.uuid4().hex, None)),
            ("PUT", "/v1/datasets/study/tags/paper", TagRequest("1", False)),
            ("DELETE", "/v1/datasets/study/tags/paper"),
            ("DELETE", "/v1/datasets/study/versions/1?force=1"),
            ("PUT", f"/v1/datasets/study/publishes/{uuid.uuid4().hex}"),
            *requests,
        ]:
            status, body = send_request(cluster.config, cluster.config.metadata_addresses[0], *request)
            assert (status, b"pinch metadata restore" in body) == (503, True), (request, body)

    cluster = create_cluster(2)
    version = cluster.publish_files(FIRST_FILES, "study")
    backup = call_cluster(backup_module.fetch_backup, cluster.config)
    bootstrap_replicas(cluster, cluster.metadata_names)
    check_refusals(("POST", "/v1/datasets/study/collections"))
    result = cluster.run_pinch("versions", "study", check=False)
    assert (result.returncode, "pinch metadata restore" in result.stderr) == (69, True), result.stderr

    interrupt_restore(cluster, backup, monkeypatch, lambda batch: PLACEMENT_KEY in batch)
    check_refusals(("GET", "/v1/datasets"), ("GET", "/v1/tags"))
    call_cluster(lambda metadata: backup_module.restore_backup(metadata, backup, ()), cluster.config)
    assert cluster.list_versions("study") == [version]


def test_surviving_disk_is_not_restored_after_a_backup_has_overwritten_a_part(
    create_cluster, tmp_path, monkeypatch
):
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.publish_files(FIRST_FILES, "study")
    cluster.run_pinch("tag", "study@1", "paper")
    wait_for_catalog(cluster, "metadata-0")
    cluster.kill_nodes("metadata-0")
    version = cluster.publish_files(SECOND_FILES, "study")
    cluster.run_pinch("tag", "study@2", "paper", "--force")
    cluster.run_pinch("delete", "study@1")
    backup = call_cluster(backup_module.fetch_backup, cluster.config)
    backup_file = write_backup(cluster, tmp_path)
    bootstrap_replicas(cluster, ["metadata-1", "metadata-2"])
    interrupt_restore(cluster, backup, monkeypatch, lambda batch: "datasets/study" in batch)

    result = cluster.run_pinch("metadata", "restore", check=False)
    assert (result.returncode, backup.date in result.stderr) == (1, True), result.stdout
    restore_backup(cluster, backup_file)
    assert cluster.list_versions("study") == [version]
    assert cluster.read_files("study@paper") == SECOND_FILES


def test_version_that_was_collected_after_the_backup_is_named_until_it_is_deleted(create_cluster, tmp_path):
    """Step 4 of the runbook."""
    cluster = create_cluster(2)
    collected = cluster.publish_files(FIRST_FILES, "collected")
    cluster.publish_files(SECOND_FILES, "study")
    backup_file = write_backup(cluster, tmp_path)
    cluster.run_pinch("delete", collected.label)
    cluster.run_pinch("gc")
    bootstrap_replicas(cluster, cluster.metadata_names)
    cluster.run_pinch("metadata", "restore", backup_file)
    cluster.wait_for_status(lambda status: status.audit and status.audit.damaged_versions)
    result = cluster.run_pinch("cluster", "status", "--check", check=False)
    assert (result.returncode, collected.label in result.stdout) == (1, True), result.stdout
    cluster.run_pinch("delete", collected.label, "--force")
    cluster.run_pinch("cluster", "status", "--wait", "120")
    assert cluster.read_files("study") == SECOND_FILES


@pytest.mark.parametrize("key", ["datasets/study", PLACEMENT_KEY])
def test_restore_that_another_one_overtakes_fails(create_cluster, tmp_path, monkeypatch, key):
    """The other one runs completely just before the batch that has `key`."""
    cluster = create_cluster(2)
    version = cluster.publish_files(FIRST_FILES, "study")
    earlier_file = write_backup(cluster, tmp_path)
    cluster.publish_files(SECOND_FILES, "study")
    backup = call_cluster(backup_module.fetch_backup, cluster.config)
    bootstrap_replicas(cluster, cluster.metadata_names)
    send_original = MetadataClient.send_request

    async def send_after_other_restore(client, method, path, message=None, **options):
        if method == "POST" and key in message:
            cluster.run_pinch("metadata", "restore", earlier_file)
        return await send_original(client, method, path, message, **options)

    with monkeypatch.context() as patch, pytest.raises(ConflictError, match="has begun meanwhile"):
        patch.setattr(MetadataClient, "send_request", send_after_other_restore)
        call_cluster(lambda metadata: backup_module.restore_backup(metadata, backup, ()), cluster.config)
    assert cluster.list_versions("study") == [version]


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_outdated_catalog_does_not_catch_up_with_the_epoch_of_the_nodes(
    create_cluster, tmp_path, restarts_nodes
):
    cluster = create_cluster(3)
    cluster.publish_files(FIRST_FILES, "study")
    backup_file = write_backup(cluster, tmp_path)
    cluster.kill_nodes("metadata-0")
    old_disk = save_disk(cluster, "metadata-0", tmp_path / "disk")
    cluster.start_nodes()
    cluster.run_pinch("gc")
    lost = cluster.publish_files(SECOND_FILES, "study")  # The first publish after `gc` raises the epoch.
    epoch = cluster.get_status().epoch
    for name in cluster.storage_names:
        path = cluster.get_data_directory(name) / "checkpoint.bin"
        wait_until(lambda path=path: read_checked_file(path, Checkpoint).placement.epoch == epoch)
    names = ["metadata-0", *cluster.storage_names * restarts_nodes]
    cluster.kill_nodes(*names)
    replace_disk(cluster, "metadata-0", old_disk)
    for name in names:
        cluster.start_node(name)

    wait_until(lambda: "outdated disks" in cluster.run_pinch("cluster", "status", check=False).stderr)
    for arguments in (
        ("node", "drain", "storage-0"),
        ("publish", write_tree(tmp_path / "new", {}), "study"),
        ("metadata", "backup", tmp_path / "outdated.backup"),
        ("tag", "study@1", "submitted"),
        ("delete", "study@1"),
        ("token", "revoke", "--user=user1"),
    ):
        result = cluster.run_pinch(*arguments, check=False)
        assert (result.returncode, "outdated disks" in result.stderr) == (1, True), result.stderr
    assert call_cluster(fetch_placement, cluster.config).epoch < epoch
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup_file)
    assert cluster.publish_files(SECOND_FILES, "study").number > lost.number


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_rollback_within_one_epoch_reuses_no_version_number(create_cluster, tmp_path, restarts_nodes):
    cluster = create_cluster(2)
    cluster.publish_files(FIRST_FILES, "study")
    cluster.kill_nodes("metadata-0")
    old_disk = save_disk(cluster, "metadata-0", tmp_path / "old")
    cluster.start_nodes()
    epoch = cluster.get_status().epoch
    cluster.publish_files(SECOND_FILES, "study")
    assert cluster.get_status().epoch == epoch
    path = cluster.get_data_directory("storage-0") / "checkpoint.bin"
    wait_until(lambda: read_checked_file(path, Checkpoint).watermark == 2)
    names = ["metadata-0", *cluster.storage_names * restarts_nodes]
    cluster.kill_nodes(*names)
    current_disk = save_disk(cluster, "metadata-0", tmp_path / "current")
    replace_disk(cluster, "metadata-0", old_disk)
    for name in names:
        cluster.start_node(name)

    wait_until(lambda: "outdated disks" in cluster.run_pinch("cluster", "status", check=False).stderr)
    with pytest.raises(ConflictError, match="outdated disks"):
        cluster.publish_files({"third": b"third"}, "study")
    cluster.kill_nodes("metadata-0")
    replace_disk(cluster, "metadata-0", current_disk)
    cluster.start_nodes()
    assert cluster.publish_files({"third": b"third"}, "study").number == 3


def test_waiting_publish_does_not_hide_an_outdated_catalog(create_cluster, tmp_path):
    cluster = create_cluster(3, failure_timeout_seconds=600)
    cluster.publish_files(FIRST_FILES, "study")
    cluster.run_pinch("gc")
    cluster.kill_nodes("metadata-0")
    old_disk = save_disk(cluster, "metadata-0", tmp_path / "disk")
    cluster.start_nodes()
    cluster.publish_files(SECOND_FILES, "study")  # The first publish after `gc` raises the epoch.
    epoch = cluster.get_status().epoch
    cluster.kill_nodes("metadata-0")
    replace_disk(cluster, "metadata-0", old_disk)
    cluster.pause_node("storage-2")  # The first probe lasts until its timeout.
    cluster.start_node("metadata-0")

    async def register_publish(metadata):
        path = f"/v1/datasets/study/publishes/{uuid.uuid4().hex}"
        await metadata.send_request("PUT", path, retry_seconds=120, waits_for_start=True)

    with pytest.raises(ConflictError, match="outdated disks"):
        call_cluster(register_publish, cluster.config)
    assert call_cluster(fetch_placement, cluster.config).epoch < epoch
