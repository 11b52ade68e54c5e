"""The procedures of docs/runbooks.md. The tests share one deployment, and each leaves it healthy."""

import getpass
import itertools
import json
import shutil
import subprocess

import msgspec
import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from pinch.server.node.settings import load_node_settings
from pinch.tools.cluster.provisioning import load_credentials
from pinch.tools.publisher.publish import publish_directory
from tests.support.cluster import create_dataset_name
from tests.support.deployment import Deployment
from tests.support.trees import create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata, send_request

pytestmark = pytest.mark.node_fault

REPLICAS = ("metadata-0", "metadata-1", "metadata-2")
FILES = create_random_files(40, 5000, 0)
NODE_NAMES = (f"store-{index}" for index in itertools.count())


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("runbooks")) as deployment:
        addresses = [f"--metadata={deployment.allocate_address()}" for _ in REPLICAS]
        deployment.run_pinch("cluster", "create", deployment.cluster_directory, *addresses)
        bootstrap_replicas(deployment)
        deployment.add_storage_nodes(*itertools.islice(NODE_NAMES, 3))
        deployment.wait_until_healthy()
        assert publish_files(deployment, "study", FILES) == "study@1"
        deployment.start_logs = {name: deployment.read_log(name) for name in deployment.processes}
        yield deployment


def bootstrap_replicas(deployment):
    for name in REPLICAS:
        deployment.join_node(name, "--bootstrap")
    deployment.start_nodes(*REPLICAS)
    assert call_metadata(deployment.config, "GET", "/v1/placement")[0] == 200


def publish_files(deployment, name, files):
    source = write_tree(deployment.directory / create_dataset_name(), files)
    return publish_directory(deployment.config, source, name, allows_removal=True).version.label


def read_files(deployment, label):
    with Run(deployment.config, label) as run:
        return run.read_files()


def list_storage_names(deployment):
    return sorted(deployment.processes.keys() - set(REPLICAS))


def retire_node(deployment, name):
    deployment.run_pinch("node", "drain", name)
    deployment.wait_until_healthy()
    deployment.run_pinch("node", "remove", name)
    deployment.destroy_machines(name)


def test_first_start_logs_no_warning(deployment):
    for name, records in deployment.start_logs.items():
        assert {(record["node"], record["level"]) for record in records} == {(name, "info")}, records


def test_each_machine_has_only_the_secrets_of_its_role(deployment):
    credentials = load_credentials(deployment.cluster_directory)
    for name in deployment.processes:
        paths = list((deployment.get_root(name) / "etc/pinch" / name).iterdir())
        content = "".join(path.read_text() for path in paths)
        assert not any(path.stat().st_mode & 0o077 for path in paths)
        assert credentials.authority.key_pem not in content
        assert deployment.config.token not in content
        assert (credentials.signing_key in content) == (name in REPLICAS)


def test_units_are_valid(deployment):
    unit_files = map(deployment.get_unit_file, deployment.processes)
    result = subprocess.run(["systemd-analyze", "verify", *unit_files], capture_output=True, text=True)
    assert (result.returncode, "pinch-" in result.stderr) == (0, False), result.stderr


def test_grow_and_retire(deployment):
    name = next(NODE_NAMES)
    deployment.add_storage_nodes(name)
    assert all(node["group_count"] for node in deployment.wait_until_healthy()["storage_nodes"])
    retired_name = list_storage_names(deployment)[0]
    retire_node(deployment, retired_name)
    assert read_files(deployment, "study") == FILES

    settings_file = deployment.cluster_directory / "nodes" / retired_name / "node.toml"
    deployment.run_pinch("token", "revoke", "--file", settings_file)
    token = msgspec.toml.decode(settings_file.read_bytes())["token"]
    assert call_metadata(deployment.config, "GET", "/v1/placement", token=token)[0] == 401


def test_machine_with_two_disks_is_installed_at_once_and_loses_one(deployment):
    arguments = [deployment.cluster_directory, "large", deployment.allocate_address(), "--per-machine=2"]
    node_directories = deployment.run_pinch("node", "add", *arguments).stdout.splitlines()
    root = deployment.get_root("large")
    options = [
        "--data-directory=/disk0",
        "--data-directory=/disk1",
        "--root",
        root,
        "--user",
        getpass.getuser(),
    ]
    result = deployment.run_pinch("node", "join", *node_directories, *options)
    assert result.stdout.split() == ["pinch-large.0.service", "pinch-large.1.service"]
    deployment.start_nodes("large.0", "large.1")
    deployment.wait_until_healthy()
    chunk_names = [{path.name for path in root.glob(f"disk{index}/*/chunks/*/*/*")} for index in range(2)]
    assert all(chunk_names)
    assert chunk_names[0].isdisjoint(chunk_names[1])

    def is_repaired():
        status = json.loads(deployment.run_pinch("cluster", "status", "--json").stdout)
        states = {node["name"]: node["state"] for node in status["storage_nodes"]}
        return states.pop("large.0") == "dead" and set(states.values()) == {"live"}

    (root / "disk0").rename(root / "unmounted")
    wait_until(is_repaired, "the repair")
    assert read_files(deployment, "study") == FILES
    deployment.run_pinch("node", "remove", "large.0", "--force")
    deployment.stop_nodes("large.0")
    retire_node(deployment, "large.1")


def test_replace_storage_nodes(deployment):
    same_address_name, lost_name = list_storage_names(deployment)[:2]
    deployment.destroy_machines(same_address_name)
    deployment.join_node(same_address_name)
    deployment.start_nodes(same_address_name)
    deployment.wait_until_healthy()

    deployment.destroy_machines(lost_name)
    deployment.add_storage_nodes(next(NODE_NAMES))
    deployment.run_pinch("node", "drain", lost_name)
    deployment.wait_until_healthy()
    deployment.run_pinch("node", "remove", lost_name)
    assert read_files(deployment, "study") == FILES


def test_replace_metadata_replicas(deployment):
    deployment.destroy_machines("metadata-0")
    deployment.join_node("metadata-0")
    deployment.start_nodes("metadata-0")
    deployment.wait_until_healthy()

    deployment.destroy_machines("metadata-1")
    label = publish_files(deployment, create_dataset_name(), FILES)
    address = deployment.allocate_address()
    deployment.run_pinch("metadata", "move", deployment.cluster_directory, "metadata-1", address)
    for name in REPLICAS:
        deployment.join_node(name)
    deployment.stop_nodes("metadata-0", "metadata-2")
    deployment.start_nodes(*REPLICAS)
    assert deployment.wait_until_healthy()["metadata_replicas"][1]["address"] == address
    assert read_files(deployment, label) == FILES


def test_upgrade_one_node_at_a_time(deployment):
    with Run(deployment.config, "study") as run:
        for name in (*REPLICAS, *list_storage_names(deployment)):
            deployment.stop_nodes(name)
            assert run.read_files() == read_files(deployment, "study") == FILES
            deployment.start_nodes(name)
            deployment.wait_until_healthy()


def test_upgrade_with_every_node_stopped(deployment):
    storage_names = list_storage_names(deployment)
    for names in REPLICAS, storage_names:
        deployment.stop_nodes(*names)
    deployment.start_nodes(*storage_names, *REPLICAS)
    deployment.wait_until_healthy()
    assert read_files(deployment, "study") == FILES


def test_rotation_keeps_data_settings_and_backups_and_invalidates_old_credentials(deployment, tmp_path):
    names = list(deployment.processes)
    old_credentials = load_credentials(deployment.cluster_directory)
    old_config = deployment.config
    token = deployment.run_pinch("token", "create", "--role=admin", "--user=bob").stdout.strip()
    backup_file = deployment.run_pinch("metadata", "backup", tmp_path).stdout.strip()
    node_directory = deployment.cluster_directory / "nodes" / list_storage_names(deployment)[0]
    with (node_directory / "node.toml").open("a") as file:
        file.write("scrub_interval_seconds = 999\n")  # The file ends with the table [tuning].
    assert deployment.run_pinch(
        "cluster", "rotate-keys", deployment.cluster_directory, check=False
    ).returncode
    assert load_credentials(deployment.cluster_directory) == old_credentials

    deployment.stop_nodes(*names)
    for _ in range(2):
        deployment.run_pinch("cluster", "rotate-keys", deployment.cluster_directory, "--yes")
    for name in names:
        deployment.join_node(name)
    deployment.start_nodes(*names)
    status = deployment.wait_until_healthy()

    assert read_files(deployment, "study") == FILES
    assert load_node_settings(node_directory).tuning.scrub_interval_seconds == 999
    forged_token = old_credentials.create_admin_config().token
    for node in status["metadata_replicas"] + status["storage_nodes"]:
        for old_token in (token, old_config.token, forged_token):
            assert (
                send_request(deployment.config, node["address"], "GET", "/v1/map", token=old_token)[0] == 401
            )
    for name in names:
        certificate_file = deployment.get_root(name) / "etc/pinch" / name / "certificate.pem"
        certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
        old_ca, new_ca = (
            x509.load_pem_x509_certificate(config.ca_certificate.encode())
            for config in (old_config, deployment.config)
        )
        certificate.verify_directly_issued_by(new_ca)
        with pytest.raises(InvalidSignature):
            certificate.verify_directly_issued_by(old_ca)
    assert json.loads(deployment.run_pinch("token", "list", "--all", "--json").stdout) == []
    # The backup is still of this cluster, so only the live catalog prevents its restore.
    assert "is in use" in deployment.run_pinch("metadata", "restore", backup_file, check=False).stderr


def test_restore_reuses_no_number_and_keeps_later_chunks_placement_and_revocations(deployment, tmp_path):
    old_name, new_name = create_dataset_name(), create_dataset_name()
    later_files = create_random_files(40, 5000, 1)
    first_number = int(publish_files(deployment, old_name, FILES).partition("@")[2])
    token = deployment.run_pinch(
        "token", "create", "--role=read", "--all-datasets", "--user=ada"
    ).stdout.strip()
    backup_file = deployment.run_pinch("metadata", "backup", tmp_path).stdout.strip()
    result = deployment.run_pinch("metadata", "restore", backup_file, check=False)
    assert (result.returncode, "the catalog is in use" in result.stderr) == (1, True)

    assert publish_files(deployment, old_name, later_files) == f"{old_name}@{first_number + 1}"
    assert publish_files(deployment, new_name, FILES) == f"{new_name}@{first_number}"
    later_run = Run(deployment.config, f"{old_name}@{first_number + 1}")
    deployment.run_pinch("token", "revoke", "--user", "ada")
    deployment.add_storage_nodes(next(NODE_NAMES))
    retire_node(deployment, list_storage_names(deployment)[0])
    nodes = deployment.wait_until_healthy()["storage_nodes"]
    wait_until(
        lambda: send_request(deployment.config, nodes[0]["address"], "GET", "/v1/map", token=token)[0] == 401
    )

    # Without --bootstrap, replicas that have lost their disks create no empty catalog.
    deployment.stop_nodes(*REPLICAS)
    for name in REPLICAS:
        data_directory = deployment.get_root(name) / "srv/pinch data"
        assert not (data_directory / "bootstrap").exists()
        shutil.rmtree(data_directory)
    deployment.start_nodes(*REPLICAS)
    wait_until(lambda: "have no data" in deployment.run_pinch("cluster", "status", check=False).stdout)
    deployment.destroy_machines(*REPLICAS)
    bootstrap_replicas(deployment)

    deployment.stop_nodes(nodes[1]["name"])
    result = deployment.run_pinch("metadata", "restore", backup_file, check=False)
    assert (result.returncode, f"--lost-node {nodes[1]['name']}" in result.stderr) == (69, True)
    deployment.start_nodes(nodes[1]["name"])
    wait_until(lambda: deployment.run_pinch("metadata", "restore", backup_file, check=False).returncode == 0)

    restored_nodes = deployment.wait_until_healthy()["storage_nodes"]
    assert [node["name"] for node in restored_nodes] == [node["name"] for node in nodes]
    assert read_files(deployment, old_name) == FILES
    assert call_metadata(deployment.config, "GET", "/v1/datasets", token=token)[0] == 401
    result = deployment.run_pinch("gc", old_name, "--force", check=False)
    assert (result.returncode, "allow-gc" in result.stderr) == (1, True)
    assert later_run.read_files() == later_files
    assert publish_files(deployment, old_name, later_files) == f"{old_name}@{first_number + 10**6}"
    assert publish_files(deployment, new_name, later_files) == f"{new_name}@{first_number + 10**6}"
    deployment.run_pinch("metadata", "allow-gc")
    deployment.run_pinch("gc", old_name)
    assert read_files(deployment, old_name) == later_files

    # The same backup again, after every process has stopped.
    storage_names = list_storage_names(deployment)
    deployment.destroy_machines(*REPLICAS)
    deployment.stop_nodes(*storage_names)
    deployment.start_nodes(*storage_names)
    bootstrap_replicas(deployment)
    wait_until(lambda: deployment.run_pinch("metadata", "restore", backup_file, check=False).returncode == 0)
    deployment.wait_until_healthy()
    assert publish_files(deployment, old_name, later_files) == f"{old_name}@{first_number + 2 * 10**6}"
    assert (
        json.loads(deployment.run_pinch("token", "list", "--all", "--json").stdout)[0]["state"] == "revoked"
    )


def test_one_outdated_disk_reuses_no_version_number(deployment):
    name = create_dataset_name()
    first_label = publish_files(deployment, name, FILES)
    wait_until(
        lambda: (
            name.encode()
            in send_request(
                deployment.config, deployment.config.metadata_addresses[0], "GET", "/v1/datasets"
            )[1]
        )
    )
    deployment.stop_nodes("metadata-0")
    lost_label = publish_files(deployment, name, {"lost": b"1"})
    deployment.destroy_machines("metadata-1", "metadata-2")
    bootstrap_replicas(deployment)

    assert "pinch metadata restore" in deployment.run_pinch("cluster", "status", check=False).stderr
    source = write_tree(deployment.directory / create_dataset_name(), {"new": b"2"})
    result = deployment.run_pinch("publish", source, name, "--allow-removal", "--timeout=10", check=False)
    assert (result.returncode, "pinch metadata restore" in result.stderr) == (69, True), result.stderr
    deployment.run_pinch("metadata", "restore")
    deployment.wait_until_healthy()
    assert publish_files(deployment, name, {"new": b"2"}) not in (first_label, lost_label)
    assert read_files(deployment, first_label) == FILES
    deployment.run_pinch("metadata", "allow-gc")
