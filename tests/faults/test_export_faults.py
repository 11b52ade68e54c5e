"""`pinch export --overwrite` while storage nodes are unavailable."""

import pytest

from pinch.model.digest import create_chunk_reference
from tests.support.cluster import Cluster
from tests.support.trees import create_random_files


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_one_valid_replica_permits_replacing_a_file(tmp_path, fault):
    with Cluster(tmp_path / "cluster", storage_node_count=4) as cluster:
        files, copy = create_random_files(60, 5000, 0), tmp_path / "copy"
        version = cluster.publish_files(files)
        cluster.run_pinch("export", version.label, copy)
        holders = {
            path: set(cluster.find_chunk_files(version.dataset_id, create_chunk_reference(data).digest))
            for path, data in files.items()
        }
        failed_names = set(min(holders.values(), key=sorted))
        available_files = {path: b"new" for path in files if holders[path] != failed_names}
        assert all(any(name in holders[path] for path in available_files) for name in failed_names)
        second = cluster.publish_files(files | available_files, version.dataset_name)
        third = cluster.publish_files(dict.fromkeys(files, b"new"), version.dataset_name)
        for name in failed_names:
            (cluster.kill_nodes if fault == "killed" else cluster.pause_node)(name)
        # The command would exceed the test's timeout if it waited for a paused node.
        cluster.run_pinch("export", second.label, copy, "--overwrite", "--timeout", "3600")
        assert {path: (copy / path).read_bytes() for path in files} == files | available_files
        # The timeout ends the wait for the paused nodes, and applies to requests to the healthy ones too.
        result = cluster.run_pinch("export", third.label, copy, "--overwrite", "--timeout", "20", check=False)
        assert result.returncode == 1 and "last copy" in result.stderr, result.stderr
        assert {path: (copy / path).read_bytes() for path in files} == files | available_files
