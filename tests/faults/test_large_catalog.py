"""A catalog with many committed tasks, as an earlier release has left it."""

import uuid
from pathlib import Path

import msgspec

from pinch.common.system.files import read_checked_file, write_checked_file
from pinch.server.metadata.backup import Backup
from pinch.server.metadata.task_packs import PACK_PREFIX
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.backup import fetch_backup
from pinch.tools.cluster.launcher import START_TIMEOUT_SECONDS, compute_start_timeout
from pinch.tools.cluster.processes import load_local_cluster
from tests.faults.test_restore_faults import bootstrap_replicas, restore_backup, write_backup
from tests.support.studies import Study
from tests.support.waiting import wait_until

TASK_COUNT = 700


def test_committed_tasks_are_packed_and_survive_a_restore(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False, task_timeout_seconds=9)
    study = Study(cluster, cluster.publish_files({"input": b"1"}), tmp_path)
    study.run_task("a", "cp $D/input out")
    study.run_task("failed", "exit 3", status=3)
    succeeded, failed = call_cluster(fetch_backup, cluster.config).select_records("tasks/").values()
    tasks = study.get_status()["tasks"]
    study.commit_results("--partial")
    wait_until(lambda: not call_cluster(fetch_backup, cluster.config).select_records("tasks/"))
    expected_tasks = [task | {"has_uncommitted_result": False} for task in tasks]
    assert study.get_status()["tasks"] == expected_tasks

    backup = read_checked_file(backup_path := Path(write_backup(cluster, tmp_path)), Backup)
    for name, committed_batch, task_record in (("committed", 1, succeeded), ("uncommitted", 0, failed)):
        record = {
            "dataset_id": uuid.uuid4().hex,
            "study": {"open_batch": 2, "committed_batch": committed_batch},
        }
        backup.records[f"datasets/{name}"] = msgspec.msgpack.encode(record)
        backup.records.update(
            (f"tasks/{record['dataset_id']}/{index}", task_record) for index in range(TASK_COUNT)
        )
    write_checked_file(backup_path, backup)
    bootstrap_replicas(cluster, cluster.metadata_names)
    restore_backup(cluster, backup_path)
    restored = call_cluster(fetch_backup, cluster.config)  # It has several pages.
    assert (len(restored.select_records("tasks/")), len(restored.select_records(PACK_PREFIX))) == (
        TASK_COUNT,
        4,
    )
    assert compute_start_timeout(load_local_cluster(cluster.directory)) > START_TIMEOUT_SECONDS
    for name in ("committed", "uncommitted"):
        assert len(cluster.run_pinch("study", "tasks", name).stdout.split()) == TASK_COUNT

    assert study.get_status()["tasks"] == expected_tasks
    assert study.get_provenance("/a/out")["task"] == "a"
    assert study.list_tasks("--stale-on", study.version.label) == []
    cluster.run_pinch("delete", f"{study.name}@1", "--force")
    assert study.list_tasks("--stale-on", study.version.label) == ["a"]
    assert "would nest" in study.run_task("a/b", status=2).stderr
