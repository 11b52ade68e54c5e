"""One storage node cannot connect to another, and restarts."""

import pytest

from tests.support.trees import create_random_files
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the node cannot reconcile")
def test_append_succeeds_after_a_restart_behind_a_cut_link(create_cluster, tmp_path):
    cluster = create_cluster(3)
    version = cluster.publish_files(create_random_files(10, 5000, 0))
    (tmp_path / "sitecustomize.py").write_text(
        "from pinch.common.transport.client import HttpClient\n"
        "send_request = HttpClient.send_request\n"
        "HttpClient.send_request = lambda self, address, *arguments, **options: send_request(\n"
        f"    self, '127.0.0.1:1' if address == {cluster.get_node('storage-1').address!r} else address,\n"
        "    *arguments, **options)\n"
    )
    cluster.kill_nodes("storage-0")
    cluster.start_node("storage-0", ["env", f"PYTHONPATH={tmp_path}"])
    wait_until(lambda: cluster.run_pinch("verify", version.label, check=False).returncode == 0, "2 replicas")
    (tmp_path / "session").mkdir()
    (tmp_path / "session/new.bin").write_bytes(b"new")
    name = version.dataset_name
    result = cluster.run_pinch(
        "publish", tmp_path / "session", name, "--base", name, "--timeout=5", check=False
    )
    if "placement groups await repair" in result.stderr:
        pytest.fail(result.stderr)
    assert result.returncode == 0, result.stderr
