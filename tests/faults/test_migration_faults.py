"""Restarts and damage during a drain that never ends."""

import pytest

from pinch.model.digest import create_chunk_reference
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.publisher.derivation import Derivation
from tests.faults.test_unknown_health import corrupt_file
from tests.support.faults import count_replicas, list_chunks, replace_disk
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until

FILES = create_random_files(120, 5000, 0)
# The reconciliation is the product's, but a copy that only rebalances never gets any bandwidth.
STALLED_REBALANCING = """
import asyncio, os, pathlib
from pinch.server.storage.repair_traffic import CopyTraffic

acquire_bytes = CopyTraffic.acquire_bytes

async def acquire_or_block(self, size):
    if self._urgent_traffic:
        pathlib.Path(__file__).with_name(f"stalled-{os.getpid()}").touch()
        await asyncio.Event().wait()
    await acquire_bytes(self, size)

CopyTraffic.acquire_bytes = acquire_or_block
"""


@pytest.fixture
def cluster(create_cluster, tmp_path):
    cluster = create_cluster(3)
    cluster.version = cluster.publish_files(FILES, "study")
    (tmp_path / "sitecustomize.py").write_text(STALLED_REBALANCING)
    cluster.prefix = ["env", f"PYTHONPATH={tmp_path}"]
    cluster.kill_nodes(*cluster.storage_names)
    for name in cluster.storage_names:
        cluster.start_node(name, cluster.prefix)
    cluster.wait_until_healthy()
    cluster.run_pinch("node", "drain", "storage-2")
    wait_until(lambda: len(list(tmp_path.glob("stalled-*"))) == 2, "a stalled copy on both receiving nodes")
    return cluster


@pytest.mark.parametrize("name", ["storage-0", "storage-2"], ids=["receiving", "draining"])
@pytest.mark.parametrize("loses_disk", [False, True])
def test_append_succeeds_after_a_restart_during_a_drain(cluster, name, loses_disk):
    cluster.publish_files(
        create_random_files(40, 5000, 1), "study", derivation=Derivation(directory=b"first")
    )
    cluster.kill_nodes(name)
    if loses_disk:
        replace_disk(cluster, name)
    cluster.start_node(name, cluster.prefix)
    version = cluster.publish_files({"new": b"new"}, "study", derivation=Derivation())
    assert cluster.get_status().migrating_group_count
    assert min(count_replicas(cluster, version, list_chunks(cluster, version))) == 2


@pytest.mark.parametrize(
    "damage_file", [corrupt_file, lambda path: path.unlink()], ids=["corrupt", "deleted"]
)
def test_damage_is_repaired_during_a_drain(cluster, damage_file):
    """The three chunks are in a group that stays, on a moving group's owner, and on a source."""
    placement, paths = call_cluster(fetch_placement, cluster.config), {}
    for data in FILES.values():
        digest = create_chunk_reference(data).digest
        files = cluster.find_chunk_files(cluster.version.dataset_id, digest)
        is_moving = bool(placement.get_group(digest).sources)
        for key in {("storage-0", is_moving), ("storage-2", is_moving)} - paths.keys():
            if key[0] in files:
                paths[key] = files[key[0]][0]
                break
    assert len(paths) == 3
    for path in paths.values():
        damage_file(path)
    chunks = list_chunks(cluster, cluster.version)
    cluster.run_pinch("verify", "study", check=False)
    wait_until(lambda: min(count_replicas(cluster, cluster.version, chunks)) == 2, "2 replicas")
    assert cluster.get_status().migrating_group_count
