"""$PINCH_TIMEOUT_FACTOR reaches the nodes that a process starts."""

import threading

import pytest

from pinch.common.errors import UsageError
from pinch.common.transport.timeouts import TIMEOUT_FACTOR_VARIABLE, scale_timeout
from pinch.server.metadata.token_endpoints import LEASE_SECONDS, PUSH_TIMEOUT_SECONDS


@pytest.mark.parametrize("text", ["0.5", "inf", "nan", "slow"])
def test_invalid_factor_is_refused(monkeypatch, text):
    monkeypatch.setenv(TIMEOUT_FACTOR_VARIABLE, text)
    with pytest.raises(UsageError, match="at least 1"):
        scale_timeout(1)


def test_stalled_node_is_unconfirmed_by_default(create_cluster):
    cluster = create_cluster(2)
    cluster.pause_node("storage-0")
    assert cluster.run_pinch("token", "revoke", "--user=ada", check=False).returncode == 69


def test_factor_lets_a_request_outlast_a_stalled_node(create_cluster, monkeypatch):
    monkeypatch.setenv(TIMEOUT_FACTOR_VARIABLE, "40")
    cluster = create_cluster(2)
    cluster.pause_node("storage-0")
    timer = threading.Timer(2 * PUSH_TIMEOUT_SECONDS + LEASE_SECONDS, cluster.resume_node, ["storage-0"])
    timer.start()
    result = cluster.run_pinch("token", "revoke", "--user=ada", check=False)
    timer.join()
    assert result.returncode == 0, result.stderr
