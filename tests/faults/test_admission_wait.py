"""A new run waits for unreachable metadata replicas up to its stall timeout."""

import pytest

from tests.support.runs import Analysis

READER = "import pinch; print(pinch.open().open('file').read().decode())"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_new_run_starts_once_a_replica_returns(create_cluster, tmp_path, fault):
    cluster = create_cluster(2)
    label = cluster.publish_files({"file": b"content"}).label
    (name,) = cluster.metadata_names
    inject_fault, end_fault = {
        "kill": (cluster.kill_nodes, cluster.start_node),
        "pause": (cluster.pause_node, cluster.resume_node),
    }[fault]
    inject_fault(name)
    try:
        analysis = Analysis(cluster, label, READER, tmp_path)
        notice = analysis.process.stderr.readline()  # It follows the end of the first attempt.
    finally:
        end_fault(name)
    assert analysis.finish().stdout == "content\n"
    assert cluster.get_node(name).address in notice and "up to the stall timeout, 300 s" in notice


def test_new_run_fails_after_its_stall_timeout(create_cluster, tmp_path):
    cluster = create_cluster(2)
    label = cluster.publish_files({"file": b"content"}).label
    cluster.kill_nodes(*cluster.metadata_names)
    outcome = Analysis(cluster, label, READER, tmp_path, ["--stall-timeout", "3"]).finish(69)
    assert outcome.stdout == "" and "no metadata replica is available" in outcome.stderr.splitlines()[-1]
