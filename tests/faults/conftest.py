"""Fixtures of the fault tests."""

import shutil

import pytest

from tests.support.cluster import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Like the other tests' shared cluster, but its nodes have the product's timeouts."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as shared_cluster:
        yield shared_cluster
    shutil.rmtree(shared_cluster.directory)
