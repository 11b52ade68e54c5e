"""A revocation reaches nodes that are down, or that reach no metadata replica, when it is made."""

import pytest
from msgspec.structs import replace

from pinch.tools.cluster.processes import find_process
from tests.faults.test_cache_nodes import FILES, CacheNode
from tests.support.cluster import NEVER_SECONDS
from tests.support.faults import replace_disk
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata, send_request


def start_runs(cluster):
    """Return a run of the user ada, and one of the administrator."""
    label = cluster.publish_files(FILES).label
    token = cluster.run_pinch("token", "create", "--role=read", "--all-datasets", "--user=ada").stdout.strip()
    return Run(replace(cluster.config, token=token), label), Run(cluster.config, label)


def revoke_without_node(cluster, name):
    result = cluster.run_pinch("token", "revoke", "--user=ada", check=False)
    assert (result.returncode, f"have not confirmed: {name}." in result.stderr) == (69, True), result.stderr


def get_read_status(cluster, run, name):
    """Return None while the node does not listen."""
    try:
        return run.request_chunk(cluster.get_node(name).address, run.admission.version.root.chunk)[0]
    except ConnectionError:
        return None


def test_revocation_reaches_storage_nodes_that_do_not_poll(create_cluster):
    """No node polls, as when the replicas fail just after the command."""
    cluster = create_cluster(2, revocation_interval_seconds=NEVER_SECONDS)
    revoked_run, other_run = start_runs(cluster)
    cluster.run_pinch("token", "revoke", "--user=ada")
    cluster.kill_nodes(*cluster.metadata_names)
    for name in cluster.storage_names:
        wait_until(lambda name=name: get_read_status(cluster, revoked_run, name) == 401, "the revocation")
        assert get_read_status(cluster, other_run, name) == 200
        path = cluster.get_data_directory(name) / "checkpoint.bin"
        wait_until(lambda path=path: b"user:ada" in path.read_bytes(), "the checkpoint")


@pytest.mark.parametrize("has_replica", [True, False], ids=["from a replica", "from a storage node"])
def test_restarted_storage_node_learns_revocations_before_it_listens(create_cluster, has_replica):
    cluster = create_cluster(2, revocation_interval_seconds=NEVER_SECONDS)
    revoked_run, other_run = start_runs(cluster)
    path = cluster.get_data_directory("storage-0") / "checkpoint.bin"
    wait_until(lambda: path.exists() and b"storage-1" in path.read_bytes(), "the saved placement")
    cluster.kill_nodes("storage-0")
    revoke_without_node(cluster, "storage-0")
    cluster.kill_nodes("storage-1" if has_replica else "metadata-0")
    cluster.start_node("storage-0")
    assert wait_until(lambda: get_read_status(cluster, revoked_run, "storage-0"), "a response") == 401
    assert get_read_status(cluster, other_run, "storage-0") == 200


def test_storage_node_without_a_replica_learns_revocations_from_another(create_cluster):
    cluster = create_cluster(2, revocation_interval_seconds=0.2)
    revoked_run, other_run = start_runs(cluster)
    path = cluster.get_data_directory("storage-0") / "checkpoint.bin"
    wait_until(lambda: path.exists() and b"storage-1" in path.read_bytes(), "the saved placement")
    cluster.kill_nodes("storage-0")
    revoke_without_node(cluster, "storage-0")
    path = cluster.get_data_directory("storage-1") / "checkpoint.bin"
    wait_until(lambda: b"user:ada" in path.read_bytes(), "the saved revocation")
    cluster.kill_nodes("storage-1", "metadata-0")
    cluster.start_node("storage-0")
    assert wait_until(lambda: get_read_status(cluster, other_run, "storage-0"), "a response") == 503
    cluster.start_node("storage-1")
    wait_until(lambda: get_read_status(cluster, other_run, "storage-0") == 200, "a lease from storage-1")
    assert get_read_status(cluster, revoked_run, "storage-0") == 401


def test_cache_node_serves_only_while_it_can_learn_of_revocations(create_cluster, tmp_path):
    cluster = create_cluster(2, revocation_interval_seconds=0.2)
    _, run = start_runs(cluster)
    node = CacheNode(cluster, tmp_path)
    try:
        node.start("--host", "127.0.0.1", "--size", "16MiB", "--site", node.site)
        assert node.request_content(run)[0] == 200
        cluster.kill_nodes(*cluster.metadata_names, *cluster.storage_names)
        wait_until(lambda: node.request_content(run)[0] == 503, "the end of the lease")
        for name in cluster.storage_names:
            cluster.start_node(name)
        wait_until(lambda: node.request_content(run)[0] == 200, "a lease without metadata replicas")
    finally:
        node.kill()


def test_storage_node_without_the_endpoint_has_not_confirmed_a_revocation(create_cluster, tmp_path):
    cluster = create_cluster(2)
    (tmp_path / "sitecustomize.py").write_text(
        "from pinch.server.storage.revocation_endpoints import RevocationEndpoints\n"
        "RevocationEndpoints.get_routes = lambda self: []\n"
    )
    cluster.kill_nodes("storage-0")
    cluster.start_node("storage-0", ["env", f"PYTHONPATH={tmp_path}"])
    cluster.wait_until_healthy()
    revoke_without_node(cluster, "storage-0")


def test_revocation_fails_until_a_node_that_may_serve_the_token_has_confirmed(create_cluster):
    cluster = create_cluster(2)
    revoked_run, _ = start_runs(cluster)
    cluster.kill_nodes("storage-0")
    revoke_without_node(cluster, "storage-0")
    cluster.kill_nodes("storage-1", "metadata-0")
    cluster.start_node("storage-0")
    assert wait_until(lambda: get_read_status(cluster, revoked_run, "storage-0"), "a response") == 503
    cluster.start_nodes()
    cluster.run_pinch("token", "revoke", "--user=ada")
    assert get_read_status(cluster, revoked_run, "storage-0") == 401


def test_storage_nodes_serve_through_an_outage_only_as_a_majority(create_cluster, tmp_path):
    """The lease is shortened to 3 s."""
    (tmp_path / "sitecustomize.py").write_text(
        "from pinch.server.storage import server\nserver.LEASE_MARGIN_SECONDS = 3\n"
    )
    cluster = create_cluster(5, revocation_interval_seconds=0.2)
    _, run = start_runs(cluster)
    name = next(
        iter(
            cluster.find_chunk_files(run.dataset_id, run.admission.version.root.chunk.digest).keys()
            - {"metadata-0"}
        )
    )
    first_name, second_name, third_name, _ = sorted(set(cluster.storage_names) - {name})
    path = cluster.get_data_directory(name) / "checkpoint.bin"
    wait_until(lambda: path.exists() and b"storage-4" in path.read_bytes(), "the saved placement")
    cluster.kill_nodes(name, first_name, second_name, "metadata-0")
    cluster.start_node(name, ["env", f"PYTHONPATH={tmp_path}"])
    wait_until(lambda: get_read_status(cluster, run, name) == 200, "a lease from 3 of 5 nodes")
    cluster.kill_nodes(third_name)
    wait_until(lambda: get_read_status(cluster, run, name) == 503, "the end of the lease")
    assert send_request(cluster.config, cluster.get_node(name).address, "POST", "/v1/inventory", {})[0] == 503
    cluster.start_node(first_name)
    wait_until(lambda: get_read_status(cluster, run, name) == 200, "a new lease")


@pytest.mark.parametrize(
    ("node_count", "copy_count", "expected_status"), [(2, 2, 200), (3, 3, 200), (3, 2, 503)]
)
def test_last_machine_serves_if_it_has_a_replica_and_every_chunk(
    create_cluster, node_count, copy_count, expected_status
):
    cluster = create_cluster(node_count, embedded_metadata=False)
    cluster.run_pinch("cluster", "set", "copies", copy_count, "--yes")
    cluster.wait_until_healthy()
    revoked_run, run = start_runs(cluster)
    cluster.run_pinch("token", "revoke", "--user=ada")  # It also saves the placement.
    cluster.kill_nodes("metadata-0", "metadata-1", *cluster.storage_names)
    address = cluster.get_node("metadata-2").address
    wait_until(lambda: send_request(cluster.config, address, "GET", "/v1/placement")[0] == 503, "the outage")
    cluster.start_node("storage-0")
    assert wait_until(lambda: get_read_status(cluster, revoked_run, "storage-0"), "a response") == 401
    if expected_status == 200:
        wait_until(lambda: get_read_status(cluster, run, "storage-0") == 200, "a lease")
    else:
        assert (
            b"too few others"
            in send_request(
                cluster.config, cluster.get_node("storage-0").address, "POST", "/v1/inventory", {}
            )[1]
        )


@pytest.mark.parametrize("is_reachable", [True, False])
def test_replica_outside_the_quorum_serves_no_revoked_token(create_cluster, is_reachable):
    cluster = create_cluster(2, embedded_metadata=False)
    revoked_run, _ = start_runs(cluster)
    admin_token = cluster.run_pinch("token", "create", "--role=admin", "--user=ada").stdout.strip()
    wait_until(lambda: get_read_status(cluster, revoked_run, "metadata-2") == 200, "the manifest's copy")
    cluster.pause_node("metadata-2")
    replica = find_process(cluster.get_node("metadata-2"))
    if is_reachable:
        replica.resume()  # Its etcd stays paused.
    cluster.run_pinch("token", "revoke", "--user=ada")
    replica.resume()
    assert get_read_status(cluster, revoked_run, "metadata-2") in (401, 503)
    address = cluster.get_node("metadata-2").address
    assert send_request(cluster.config, address, "POST", "/v1/inventory", {}, admin_token)[0] in (401, 503)


def test_empty_replica_refuses_a_revoked_admin_token_before_the_restore(create_cluster):
    cluster = create_cluster(2, revocation_interval_seconds=1)
    token = cluster.run_pinch("token", "create", "--role=admin", "--user=ada").stdout.strip()
    cluster.run_pinch("token", "revoke", "--user=ada")
    cluster.kill_nodes("metadata-0")
    replace_disk(cluster, "metadata-0")
    cluster.start_node("metadata-0")
    assert call_metadata(cluster.config, "GET", "/v1/records", token=token)[0] == 401
    assert call_metadata(cluster.config, "GET", "/v1/records")[0] == 200
