"""Seeded faults, one node at a time, while clients publish, read, delete and collect garbage.

PINCH_FAULT_ROUNDS and PINCH_FAULT_SEED give a longer or different schedule.
"""

import contextlib
import os
import random
import shutil
import time

from pinch.common.errors import UnavailableError
from pinch.common.transport.status import ConflictError
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.collector import collect_garbage
from tests.support.faults import (
    count_replicas,
    list_chunks,
    read_in_background,
    repeat_in_background,
    replace_disk,
    save_disk,
)
from tests.support.trees import create_random_bytes, create_random_files
from tests.support.wire import call_metadata

ROUND_COUNT = int(os.environ.get("PINCH_FAULT_ROUNDS", "6"))
SEED = int(os.environ.get("PINCH_FAULT_SEED", "0"))
RETAINED_VERSION_COUNT = 3


def inject_fault(cluster, generator, saved_disks, disk_directory):
    name = generator.choice(cluster.storage_names + cluster.metadata_names)
    fault = generator.choice(["kill", "pause", "empty", "roll back"])
    print(name, fault)
    if fault == "pause":
        cluster.pause_node(name)
    else:
        cluster.kill_nodes(name)
    time.sleep(generator.uniform(0, 3))  # The node may or may not be declared dead.
    if fault == "pause":
        cluster.resume_node(name)
    elif fault == "empty":
        replace_disk(cluster, name)
    elif fault == "roll back" and name in saved_disks:
        replace_disk(cluster, name, saved_disks[name])
    else:
        shutil.rmtree(disk_directory / name, ignore_errors=True)
        saved_disks[name] = save_disk(cluster, name, disk_directory / name)
    cluster.start_nodes()
    cluster.wait_until_healthy()


def test_acknowledged_versions_survive(create_cluster, tmp_path):
    cluster = create_cluster(4, embedded_metadata=False, failure_timeout_seconds=1)
    pinned_files = create_random_files(30, 5000, "pinned")
    pinned_version = cluster.publish_files(pinned_files, "study")
    acknowledged = []
    numbers = [pinned_version.number]

    def publish_version():
        # Few distinct contents, so that a publish often reuses chunks that are garbage at that moment.
        contents = random.Random(len(numbers)).sample(range(60), 10)
        files = {str(index): create_random_bytes(5000, seed) for index, seed in enumerate(contents)}
        version = cluster.publish_files(files, "study")
        numbers.append(version.number)
        acknowledged.append((version, files))
        for retained_version, retained_files in acknowledged:
            assert cluster.read_files(retained_version.label) == retained_files
        if len(acknowledged) > RETAINED_VERSION_COUNT:
            path = f"/v1/datasets/study/versions/{acknowledged.pop(0)[0].number}?force=1"
            assert call_metadata(cluster.config, "DELETE", path)[0] == 200

    def collect_forcibly():
        with contextlib.suppress(ConflictError, UnavailableError):
            call_cluster(lambda metadata: collect_garbage(metadata, "study", force=True), cluster.config)
        time.sleep(2)

    generator, saved_disks = random.Random(SEED), {}
    with (
        read_in_background(cluster, pinned_version, pinned_files),
        repeat_in_background(publish_version),
        repeat_in_background(collect_forcibly),
    ):
        for _ in range(ROUND_COUNT):
            inject_fault(cluster, generator, saved_disks, tmp_path / "disks")

    cluster.wait_until_healthy()
    print(f"{len(numbers)} versions were acknowledged")
    assert numbers == list(range(1, len(numbers) + 1))
    assert cluster.list_versions("study") == [pinned_version, *(version for version, _ in acknowledged)]
    for version in cluster.list_versions("study"):
        assert min(count_replicas(cluster, version, list_chunks(cluster, version))) >= 2
