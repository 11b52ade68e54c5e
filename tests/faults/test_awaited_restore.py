"""Replicas that were bootstrapped for a restore, and have not got it yet."""

import shutil

import pytest

from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replicas answer from the empty catalog")
def test_dataset_is_not_reported_absent_before_the_restore(create_cluster):
    cluster = create_cluster(2)
    cluster.publish_files({"file": b"data"}, "study")
    cluster.kill_nodes("metadata-0")
    shutil.rmtree(directory := cluster.get_data_directory("metadata-0"))
    directory.mkdir()
    (directory / "bootstrap").touch()
    cluster.start_node("metadata-0")
    wait_until(lambda: cluster.run_pinch("token", "list", check=False).returncode == 0, "the empty replica")
    assert "does not exist" not in cluster.run_pinch("versions", "study", check=False).stderr
