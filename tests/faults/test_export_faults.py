"""`pinch export --delete` while storage nodes are unavailable."""

import pytest

from pinch.model.digest import create_chunk_reference
from tests.support.cluster import Cluster
from tests.support.trees import create_random_files, write_tree


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_copy_is_replaced_whole_or_not_at_all_while_nodes_are_down(tmp_path, fault):
    with Cluster(tmp_path / "cluster", storage_node_count=4) as cluster:
        files, copy = create_random_files(60, 5000, 0), tmp_path / "copy"
        version = cluster.publish_files(files)
        holders = {
            path: set(cluster.find_chunk_files(version.dataset_id, create_chunk_reference(data).digest))
            for path, data in files.items()
        }
        failed_names = set(min(holders.values(), key=sorted))
        new_files = dict.fromkeys(files, b"new")
        available_files = {path: data for path, data in files.items() if holders[path] != failed_names}
        assert all(any(name in holders[path] for path in available_files) for name in failed_names)
        second = cluster.publish_files(new_files | available_files, version.dataset_name)
        write_tree(copy, new_files)
        for name in failed_names:
            (cluster.kill_nodes if fault == "killed" else cluster.pause_node)(name)
        # The command would exceed the test's timeout if it waited for a paused node.
        cluster.run_pinch("export", second.label, copy, "--delete", "--timeout", "3600")
        assert {path: (copy / path).read_bytes() for path in files} == new_files | available_files
        write_tree(copy, new_files)
        # The timeout ends the wait for the paused nodes, and applies to requests to the healthy ones too.
        result = cluster.run_pinch("export", version.label, copy, "--delete", "--timeout", "20", check=False)
        assert result.returncode == 69 and "chunk 0 of" in result.stderr, result.stderr
        assert {path: (copy / path).read_bytes() for path in files} == new_files
