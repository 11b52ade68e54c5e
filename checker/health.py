"""`pinch cluster status` tells the truth about lost replicas and shared machines."""

import contextlib
import json
from pathlib import Path

from checker.cluster import LocalCluster
from checker.commands import wait_until
from checker.damage import list_files
from checker.workflows import Workflow

FILE_BYTES = 1_234_567
MAX_HEADER_BYTES = 4096
REPAIR_TIMEOUT_SECONDS = 90


def find_replicas(cluster: LocalCluster, content: bytes) -> list[Path]:
    paths = []
    for node in cluster.select_nodes("storage"):
        for path in list_files(node.data_directory):
            with contextlib.suppress(FileNotFoundError):
                if (
                    0 <= path.stat().st_size - len(content) < MAX_HEADER_BYTES
                    and content in path.read_bytes()
                ):
                    paths.append(path)
    return paths


def lose_replicas(workflow: Workflow, cluster: LocalCluster) -> None:
    """Under running nodes, delete all replicas but one of a chunk, and then all of another."""
    contents = {f"sub-01/lost-{count}.bin": workflow.random.randbytes(FILE_BYTES) for count in (1, 2)}
    workflow.write_files("source", contents)
    version = workflow.publish_source()

    def delete_replicas(path: str, kept_count: int) -> None:
        for replica in find_replicas(cluster, contents[path])[kept_count:]:
            replica.unlink()
        result = cluster.pinch.call("cluster", "status", "--check")
        is_named = result["status"] == 1 and version in result["stdout"] and path in result["stdout"]
        is_repaired = len(find_replicas(cluster, contents[path])) >= cluster.copy_count
        workflow.record_observation(f"the status names {path}", is_named or is_repaired, True)

    def check_repair(step: str) -> None:
        is_healthy = wait_until(lambda: cluster.get_status()["status"] == 0, REPAIR_TIMEOUT_SECONDS, 0.3)
        counts = [len(find_replicas(cluster, content)) for content in contents.values()]
        expected = [True, [cluster.copy_count] * len(contents)]
        workflow.record_observation(f"health and replicas after {step}", [is_healthy, counts], expected)
        workflow.run_step(f"verify after {step}", f"pinch verify {version} source")

    delete_replicas("sub-01/lost-1.bin", kept_count=1)
    check_repair("the automatic repair")
    delete_replicas("sub-01/lost-2.bin", kept_count=0)
    workflow.run_step(
        "verify before deleting the source",
        f"pinch verify {version} source >&2",
        statuses=[69],
        stderr_pattern=r"lost +all nodes +[0-9a-f]{64} +chunk 0 of sub-01/lost-2\.bin",
    )
    workflow.publish_source()
    check_repair("a second publish")


def check_machine_warning(workflow: Workflow, cluster: LocalCluster) -> None:
    warnings = json.loads(cluster.get_status()["stdout"]).get("warnings", [])
    has_warning = any("storage nodes are on one machine" in warning for warning in warnings)
    workflow.record_observation("the warning of one machine", has_warning, not cluster.machines)
