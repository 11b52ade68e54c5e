"""Lost and singly stored chunks fail the status and fire an alert, whatever their cause."""

import json
import os
import shutil
import subprocess

import pytest

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.model.manifest import CHUNKS_PER_SEGMENT
from tests.integration.test_monitoring import scrape_node
from tests.support.faults import count_replicas, list_chunks, replace_disk
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until

FILES = create_random_files(5, 5000, 0) | {"sub-01/signal.bin": create_random_bytes(5000, 99)}
DIGEST = create_chunk_reference(FILES["sub-01/signal.bin"]).digest


def empty_disks(cluster, files):
    cluster.kill_nodes(*files)
    for name in files:
        replace_disk(cluster, name)
    cluster.start_nodes()


def corrupt_files(cluster, files):
    for (path,) in files.values():
        path.write_bytes(path.read_bytes()[:-1] + b"?!")
    assert cluster.run_pinch("verify", "study@1", check=False).returncode == 69


def delete_files(cluster, files):
    for (path,) in files.values():
        path.unlink()


def delete_directories(cluster, files):
    for name in files:
        shutil.rmtree(cluster.get_data_directory(name) / "chunks")


def remove_nodes(cluster, files):
    cluster.kill_nodes(*files)
    for name in files:
        cluster.run_pinch("node", "remove", name, "--force")


def wait_for_loss(cluster):
    cluster.wait_until_reconciled()
    cluster.wait_for_status(lambda status: status.audit.lost_chunk_count)


@pytest.mark.parametrize("remedy", ["publish", "delete"])
@pytest.mark.parametrize(
    "lose_chunk", [empty_disks, corrupt_files, delete_files, delete_directories, remove_nodes]
)
def test_lost_chunk_is_named_until_it_is_restored_or_unused(create_cluster, lose_chunk, remedy):
    cluster = create_cluster(4 if lose_chunk is remove_nodes else 2)
    version = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    lose_chunk(cluster, cluster.find_chunk_files(version.dataset_id, DIGEST))
    wait_for_loss(cluster)
    result = cluster.run_pinch("cluster", "status", "--check", check=False)
    assert result.returncode == 1
    assert "study@1: " in result.stdout and "  sub-01/signal.bin\n" in result.stdout

    if remedy == "publish":
        cluster.publish_files(FILES, "study")  # With other modification times, and so other pages.
    else:
        cluster.run_pinch("delete", "study@1")
    cluster.wait_until_healthy()


def test_only_the_affected_versions_and_files_are_named(create_cluster, tmp_path):
    cluster = create_cluster(2)
    source = write_tree(tmp_path / "source", create_random_files(3000, 2100, 1))
    cluster.publish_directory(source, "study")
    with (source / os.fsdecode(b"large\n\xff")).open("wb") as file:
        file.seek(CHUNKS_PER_SEGMENT * CHUNK_BYTES)
        file.write(b"end")
    cluster.publish_directory(source, "study")
    (source / "notes").write_text("3")
    version = cluster.publish_directory(source, "study")
    delete_files(cluster, cluster.find_chunk_files(version.dataset_id, create_chunk_reference(b"end").digest))
    wait_for_loss(cluster)
    audit = json.loads(cluster.run_pinch("cluster", "status", "--json").stdout)["audit"]
    assert audit["lost_chunk_count"] == 1
    assert [(item["version"], item["lost"]) for item in audit["damaged_versions"]] == [
        (label, {"chunk_count": 1, "paths": ["large\n\\xff"]}) for label in ("study@2", "study@3")
    ]


def test_single_copy_is_named_and_repaired(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    chunks = list_chunks(cluster, version)
    cluster.wait_until_healthy()
    cluster.find_chunk_files(version.dataset_id, DIGEST)["storage-0"][0].unlink()
    status = cluster.wait_for_status(lambda status: not (status.is_healthy or status.is_audit_running))
    assert status.audit.damaged_versions[0].single_copy.paths == ["sub-01/signal.bin"]
    cluster.wait_until_healthy()
    assert count_replicas(cluster, version, chunks) == {2}


def test_lost_manifest_fails_the_status(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    delete_files(cluster, cluster.find_chunk_files(version.dataset_id, version.root.chunk.digest))
    (damage,) = cluster.wait_for_status(
        lambda status: not (status.is_healthy or status.is_audit_running)
    ).audit.damaged_versions
    assert version.manifest_digest in damage.error


def test_alert_fires_without_a_status_request(create_cluster, tmp_path):
    cluster = create_cluster(2)
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    delete_files(cluster, cluster.find_chunk_files(cluster.publish_files(FILES, "study").dataset_id, DIGEST))
    address, token = cluster.get_node("metadata-0").address, (tmp_path / "token").read_text()
    wait_until(lambda: scrape_node(cluster, address, token).get("pinch_lost_chunks"), "the metric")
    samples = scrape_node(cluster, address, token)
    case = {
        "input_series": [
            {"series": name, "values": f"{value:f}x10"}
            for name, value in samples.items()
            if value is not None
        ],
        "promql_expr_test": [
            {
                "expr": 'count(ALERTS{alertname="PinchLostChunks", alertstate="firing"})',
                "eval_time": "5m",
                "exp_samples": [{"labels": "{}", "value": 1}],
            }
        ],
        "interval": "1m",
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", "test.yml"], cwd=tmp_path, check=True)


def test_verification_of_a_source_also_checks_the_cluster(create_cluster, tmp_path):
    cluster = create_cluster(2)
    source = write_tree(tmp_path / "source", FILES)
    version = cluster.publish_directory(source, "study")
    assert "on one machine" in cluster.run_pinch("verify", "study@1", source).stderr
    for (path,) in cluster.find_chunk_files(version.dataset_id, DIGEST).values():
        path.write_bytes(path.read_bytes()[:-2] + b"?!")
    result = cluster.run_pinch("verify", "study@1", source, "--json", check=False)
    report = json.loads(result.stdout)
    assert (result.returncode, report["is_equal"], report["replicas"]["counts"]["lost"]) == (69, True, 1)
    assert {problem["path"] for problem in report["problems"]} == {"sub-01/signal.bin"}
    assert "do not delete" in result.stderr
    cluster.run_pinch("verify", "study@1", source, "--skip-replicas")
