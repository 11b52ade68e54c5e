"""Restores with outdated disks and running jobs. integration/test_runbooks.py has the plain procedure."""

import asyncio
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from pinch.common.system.files import read_checked_file, write_checked_file
from pinch.common.transport.client import connect_cluster, decode_message
from pinch.common.transport.revocations import MAX_REVOCATION_COUNT, RevocationRequest, RevocationResult
from pinch.common.transport.status import ConflictError
from pinch.model.messages import TokenRequest
from pinch.server.metadata.backup import Backup
from pinch.server.metadata.token_endpoints import encode_revocations
from pinch.server.node.runner import BOOTSTRAP_FILE_NAME
from pinch.server.storage.checkpoint import Checkpoint
from pinch.tools.cluster import backup as backup_module
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.backup import fetch_backup
from pinch.tools.datasets import fetcher as fetcher_module
from tests.support.faults import replace_disk, save_disk
from tests.support.runs import Analysis
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until
from tests.support.wire import Run, send_request

FIRST_FILES, SECOND_FILES = (create_random_files(2, 5000, seed) for seed in range(2))


def write_backup(cluster, directory):
    return cluster.run_pinch("metadata", "backup", directory).stdout.strip()


def bootstrap_replicas(cluster, lost_names):
    """Kill the replicas, empty the disks of those in lost_names, and start all with a bootstrap."""
    cluster.kill_nodes(*cluster.metadata_names)
    for name in cluster.metadata_names:
        if name in lost_names:
            replace_disk(cluster, name)
        cluster.get_data_directory(name).mkdir(exist_ok=True)
        (cluster.get_data_directory(name) / BOOTSTRAP_FILE_NAME).touch()
        cluster.start_node(name)
    for name in cluster.metadata_names:
        wait_until(lambda name=name: request_path(cluster, name, "/v1/placement") == 200, f"{name} to serve")


def request_path(cluster, name, path):
    try:
        return send_request(cluster.config, cluster.get_node(name).address, "GET", path)[0]
    except ConnectionError:
        return None


def wait_for_catalog(cluster, name):
    """A single request may get status 503 during an election."""
    wait_until(lambda: request_path(cluster, name, "/v1/datasets") == 200, f"{name} to list the datasets")


def restore_backup(cluster, *arguments):
    output = cluster.run_pinch("metadata", "restore", *arguments).stdout
    cluster.wait_until_healthy()
    return output


def test_disk_from_before_a_restore_loses_against_the_restored_catalog(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False)
    versions = [cluster.publish_files(FIRST_FILES, "study")]
    backup_file = write_backup(cluster, tmp_path)
    for _ in range(2):  # Each recovery raises the term, which a bootstrap resets.
        cluster.kill_nodes(*cluster.metadata_names)
        cluster.start_nodes()
    cluster.kill_nodes(*cluster.metadata_names)
    old_disk = save_disk(cluster, "metadata-1", tmp_path / "disk")
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup_file)
    versions.append(cluster.publish_files(SECOND_FILES, "study"))

    cluster.kill_nodes(*cluster.metadata_names)
    replace_disk(cluster, "metadata-1", old_disk)
    shutil.rmtree(old_disk)
    cluster.start_nodes()
    assert cluster.list_versions("study") == versions
    assert cluster.read_files(versions[1].label) == SECOND_FILES
    assert any((cluster.get_data_directory("metadata-1") / "store").glob("corrupt-*"))


@pytest.mark.parametrize("has_revision", [True, False], ids=["current format", "earlier release"])
def test_surviving_disk_yields_only_to_a_later_backup(create_cluster, tmp_path, has_revision):
    def write_named_backup(name):
        backup = call_cluster(fetch_backup, cluster.config)
        write_checked_file(tmp_path / name, backup if has_revision else replace(backup, revision=0))
        return tmp_path / name

    cluster = create_cluster(2, embedded_metadata=False)
    versions = [cluster.publish_files({}, "study")]
    earlier_file = write_named_backup("earlier")
    versions.append(cluster.publish_files(FIRST_FILES, "study"))
    wait_for_catalog(cluster, "metadata-0")  # It has applied the version.
    cluster.kill_nodes("metadata-0")
    versions.append(cluster.publish_files(SECOND_FILES, "study"))
    later_file = write_named_backup("later")
    bootstrap_replicas(cluster, ["metadata-1", "metadata-2"])

    result = cluster.run_pinch("metadata", "restore", earlier_file, check=False)
    assert (result.returncode, "later than the backup" in result.stderr) == (1, True)
    restore_backup(cluster, later_file)
    assert cluster.list_versions("study") == versions
    assert cluster.read_files(versions[-1].label) == SECOND_FILES


def test_restore_dates_a_surviving_disk_by_its_newest_version(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    version = cluster.publish_files(FIRST_FILES, "study")
    wait_for_catalog(cluster, "metadata-0")
    wait_until(lambda: time.time() > version.published_at + 1)
    bootstrap_replicas(cluster, ["metadata-1", "metadata-2"])
    date = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(version.published_at))
    assert f"1 version(s) as of {date}" in restore_backup(cluster)
    assert date in cluster.run_pinch("gc", check=False).stderr
    cluster.publish_files(SECOND_FILES, "study")
    assert f"as of {date}" in restore_backup(cluster)


def test_completed_restore_can_be_rerun_and_changes_nothing(create_cluster, tmp_path):
    cluster = create_cluster(2)
    versions = [cluster.publish_files(FIRST_FILES, "study")]
    backup_file, other_file = write_backup(cluster, tmp_path), tmp_path / "other"
    write_checked_file(other_file, replace(call_cluster(fetch_backup, cluster.config), created_at=1))
    bootstrap_replicas(cluster, cluster.metadata_names)
    output = restore_backup(cluster, backup_file)
    versions.append(cluster.publish_files(SECOND_FILES, "study"))
    cluster.run_pinch("delete", versions.pop(0).label, "--force")

    second_output = restore_backup(cluster, backup_file)
    date = read_checked_file(Path(backup_file), Backup).date
    assert second_output.startswith(f"Nothing was changed: the restore of the records as of {date}")
    assert "Restored" not in second_output
    assert second_output.splitlines()[-3:] == output.splitlines()[-3:]
    result = cluster.run_pinch("metadata", "restore", other_file, check=False)
    assert (result.returncode, "is complete" in result.stderr) == (1, True)
    assert cluster.list_versions("study") == versions


def test_restore_protects_a_job_that_began_after_the_backup(create_cluster, tmp_path):
    cluster = create_cluster(2)
    labels = [cluster.publish_files(files, "study").label for files in (FIRST_FILES, SECOND_FILES)]
    with Run(cluster.config, labels[1]):
        backup_file = write_backup(cluster, tmp_path)
    run = Run(cluster.config, labels[0])
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup_file)
    cluster.run_pinch("metadata", "allow-gc")

    for label in labels:  # The run that the backup lists has ended.
        result = cluster.run_pinch("delete", label, check=False)
        assert (result.returncode, "has no registered run, but the restore" in result.stderr) == (1, True)
    cluster.run_pinch("delete", labels[1], "--force")
    cluster.run_pinch("delete", cluster.publish_files({}, "study").label)
    cluster.run_pinch("gc")
    assert run.read_files() == FIRST_FILES


@pytest.mark.parametrize("is_in_backup", [True, False], ids=["restored version", "later version"])
async def test_export_continues_after_a_restore(create_cluster, tmp_path, monkeypatch, is_in_backup):
    def publish_versions():
        cluster = create_cluster(2)
        first = cluster.publish_files(FIRST_FILES, "study")
        backup_file = write_backup(cluster, tmp_path)
        return cluster, backup_file, first if is_in_backup else cluster.publish_files(SECOND_FILES, "study")

    cluster, backup_file, version = await asyncio.to_thread(publish_versions)
    async with (
        connect_cluster(cluster.config) as metadata,
        fetcher_module.open_fetcher(metadata, version.label, 120) as fetcher,
    ):
        await asyncio.to_thread(bootstrap_replicas, cluster, cluster.metadata_names)
        await asyncio.to_thread(restore_backup, cluster, backup_file)
        monkeypatch.setattr(fetcher_module, "RENEWAL_INTERVAL_SECONDS", 0)
        assert len(await fetcher.fetch_chunk(version.root.chunk, None)) == version.root.chunk.size
        run_key = f"runs/{version.dataset_id}/{fetcher.registration.run_id}"
        assert (run_key in (await fetch_backup(metadata)).records) == is_in_backup


def test_restarted_storage_node_refuses_the_placement_of_an_outdated_catalog(create_cluster, tmp_path):
    cluster = create_cluster(2)
    cluster.publish_files(FIRST_FILES, "study")
    backup_file = write_backup(cluster, tmp_path)
    cluster.kill_nodes("metadata-0")
    old_disk = save_disk(cluster, "metadata-0", tmp_path / "disk")
    checkpoint_files = [cluster.get_data_directory(name) / "checkpoint.bin" for name in cluster.storage_names]
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup_file)
    for path in checkpoint_files:
        wait_until(lambda path=path: read_checked_file(path, Checkpoint).placement.epoch >= 10**9)

    cluster.kill_nodes(*(node.name for node in cluster.nodes))
    replace_disk(cluster, "metadata-0", old_disk)
    for node in cluster.nodes:
        cluster.start_node(node.name)
    for name in cluster.storage_names:
        wait_until(lambda name=name: request_path(cluster, name, "/v1/map"), f"{name} to listen")
        address = cluster.get_node(name).address
        wait_until(lambda: request_path(cluster, "metadata-0", "/v1/placement") == 200)
        status, body = send_request(cluster.config, address, "GET", "/v1/heartbeat?epoch=1")[:2]
        assert (status, b"they run on outdated disks" in body) == (503, True)


def test_restore_of_more_records_than_one_transaction_holds(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FIRST_FILES, "study")
    backup = call_cluster(fetch_backup, cluster.config)
    revocations = encode_revocations({f"{index:016x}": 1 for index in range(3 * 1024)})
    backup.records.update(revocations)
    bootstrap_replicas(cluster, cluster.metadata_names)
    call_cluster(lambda metadata: backup_module.restore_backup(metadata, backup, ()), cluster.config)
    assert call_cluster(fetch_backup, cluster.config).select_records("revocations/") == revocations
    assert cluster.list_versions("study") == [version]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [(("tag", "study@1", "paper"), "tags differ"), (("delete", "study@1"), "later than the backup")],
    ids=["tag", "deletion"],
)
def test_backup_without_a_revision_undoes_no_later_change(create_cluster, tmp_path, arguments, message):
    cluster = create_cluster(2, embedded_metadata=False)
    for files in FIRST_FILES, SECOND_FILES:
        cluster.publish_files(files, "study")
    write_checked_file(tmp_path / "earlier", replace(call_cluster(fetch_backup, cluster.config), revision=0))
    cluster.run_pinch(*arguments)
    listing = cluster.run_pinch("versions", "study", "--json").stdout
    wait_for_catalog(cluster, "metadata-0")  # It has applied the change.
    bootstrap_replicas(cluster, ["metadata-1", "metadata-2"])

    result = cluster.run_pinch("metadata", "restore", tmp_path / "earlier", check=False)
    assert (result.returncode, message in result.stderr) == (1, True)
    restore_backup(cluster)
    assert cluster.run_pinch("versions", "study", "--json").stdout == listing


def test_later_backup_without_a_revision_is_restored_on_empty_disks_if_only_tags_differ(create_cluster):
    """Neither it nor a surviving disk records when its tags changed."""
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.publish_files(FIRST_FILES, "study")
    wait_for_catalog(cluster, "metadata-0")
    cluster.kill_nodes("metadata-0")
    cluster.run_pinch("tag", "study@1", "paper")
    backup = replace(call_cluster(fetch_backup, cluster.config), revision=0)
    bootstrap_replicas(cluster, ["metadata-1", "metadata-2"])
    with pytest.raises(ConflictError, match="start again with three empty data directories"):
        call_cluster(lambda metadata: backup_module.restore_backup(metadata, backup, ()), cluster.config)
    bootstrap_replicas(cluster, cluster.metadata_names)
    call_cluster(lambda metadata: backup_module.restore_backup(metadata, backup, ()), cluster.config)
    assert cluster.read_files("study@paper") == FIRST_FILES


def test_deletion_of_a_restored_version_needs_force(create_cluster, tmp_path):
    """The restored catalog cannot tell an ended job from a suspended one."""
    cluster = create_cluster(2)
    label = cluster.publish_files(FIRST_FILES, "study").label
    with Run(cluster.config, label):
        backup_file = write_backup(cluster, tmp_path)
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup_file)
    result = cluster.run_pinch("delete", label, check=False)
    assert (result.returncode, "--force" in result.stderr) == (1, True), result.stderr
    assert cluster.read_files(label) == FIRST_FILES
    cluster.run_pinch("delete", label, "--force")
    assert cluster.run_pinch("versions", "--json").stdout.strip() == "[]"


def test_run_that_is_cut_off_at_its_end_blocks_deletion_without_force(create_cluster, tmp_path):
    cluster = create_cluster(2)
    version = cluster.publish_files({"file": b"content"})
    code = "import pinch; print(pinch.open().open('file').read().decode(), flush=True); input()"
    analysis = Analysis(cluster, version.label, code, tmp_path, ["--no-mount"])
    assert analysis.process.stdout.readline() == "content\n"
    cluster.kill_nodes(*cluster.metadata_names)
    analysis.finish(text="\n")
    cluster.start_nodes()
    result = cluster.run_pinch("delete", version.label, check=False)
    assert result.returncode == 1 and "1 registered run" in result.stderr and "--force" in result.stderr
    cluster.run_pinch("delete", version.label, "--force")
    assert cluster.run_pinch("versions", "--json").stdout.strip() == "[]"


@pytest.mark.xfail(reason="F118, F159: a run that cannot report its end stays registered for 30 days")
def test_version_can_be_deleted_after_a_run_that_was_cut_off_at_its_end(create_cluster, tmp_path):
    cluster = create_cluster(2)
    version = cluster.publish_files({"file": b"content"})
    analysis = Analysis(cluster, version.label, "print(flush=True); input()", tmp_path, ["--no-mount"])
    analysis.process.stdout.readline()
    cluster.kill_nodes(*cluster.metadata_names)
    analysis.finish(text="\n")
    cluster.start_nodes()
    assert cluster.run_pinch("delete", version.label, check=False).returncode == 0


def test_revocation_of_the_most_users_with_many_node_tokens_fits_in_one_transaction(create_cluster):
    users = [f"user-{index}" for index in range(MAX_REVOCATION_COUNT)]

    async def revoke_users(metadata):
        for user in 2 * users:
            await metadata.send_request("POST", "/v1/tokens", TokenRequest("node", None, user, None))
        return await metadata.send_request("POST", "/v1/revocations", RevocationRequest([], [], users))

    result = decode_message(call_cluster(revoke_users, create_cluster(2).config), RevocationResult)
    assert len(result.token_ids) == 2 * len(users)


def test_user_with_thousands_of_node_tokens_is_revoked(create_cluster):
    async def revoke_user(metadata):
        request = TokenRequest("node", None, "user", None)
        for _ in range(130):
            await asyncio.gather(*(metadata.send_request("POST", "/v1/tokens", request) for _ in range(32)))
        return await metadata.send_request("POST", "/v1/revocations", RevocationRequest([], [], ["user"]))

    result = decode_message(call_cluster(revoke_user, create_cluster(2).config), RevocationResult)
    assert len(result.token_ids) == 130 * 32


def test_user_is_revoked_after_thousands_of_its_node_tokens(create_cluster):
    async def revoke_user(metadata):
        request, token_ids = TokenRequest("node", None, "user", None), [f"{i:016x}" for i in range(130 * 32)]
        for start in range(0, len(token_ids), 32):
            paths = (f"/v1/tokens?id={token_id}" for token_id in token_ids[start : start + 32])
            await asyncio.gather(*(metadata.send_request("POST", path, request) for path in paths))
        revocation = RevocationRequest(token_ids[:MAX_REVOCATION_COUNT], [], [])
        await metadata.send_request("POST", "/v1/revocations", revocation)
        return await metadata.send_request("POST", "/v1/revocations", RevocationRequest([], [], ["user"]))

    result = decode_message(call_cluster(revoke_user, create_cluster(2).config), RevocationResult)
    assert len(result.token_ids) == 130 * 32
