"""The placement follows the machines that the nodes report."""

import codecs

from tests.support.faults import find_valid_copies, list_chunks, set_machine_ids
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until

FILES = create_random_files(60, 5000, 0)


def test_replicas_that_share_a_machine_are_separated(create_cluster):
    cluster = create_cluster(4)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    output = cluster.run_pinch("cluster", "status", "--wait", 60).stdout
    assert "on one machine" in output and "free on 1 file system" in output

    machine_ids = dict(zip(cluster.storage_names, "aabb", strict=True))
    set_machine_ids(cluster, machine_ids)
    assert "on one machine" not in cluster.run_pinch("cluster", "status", "--wait", 60).stdout

    def is_separated():
        copies = find_valid_copies(cluster, version.dataset_id, chunks, machine_ids)
        return all(sorted(map(machine_ids.get, names)) == ["a", "b"] for names in copies.values())

    wait_until(is_separated, "one replica on each machine")
    cluster.kill_nodes("storage-0", "storage-1")
    assert cluster.read_files(version.label) == FILES


def test_configuration_files_may_have_a_byte_order_mark(create_cluster):
    cluster = create_cluster(2)
    cluster.kill_nodes("storage-0", "storage-1")
    for name in ("nodes/storage-0/node.toml", "nodes/storage-0/ca.pem", "credentials.json", "cluster.json"):
        path = cluster.directory / name
        path.write_bytes(codecs.BOM_UTF8 + path.read_bytes())
    path = cluster.directory / "nodes/storage-1/node.toml"
    path.write_text(path.read_text(), "utf-16")
    cluster.start_nodes()
    cluster.wait_until_healthy()
