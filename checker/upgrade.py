"""A rolling upgrade under load, in the order of docs/runbooks.md."""

import copy
import time

from checker.clients.appends import check_content, publish_base
from checker.cluster import LocalCluster, Node
from checker.commands import HANG_TIMEOUT_SECONDS, Pinch
from checker.faults import FaultInjector, RecoveryError
from checker.load import Load
from checker.scenario import audit_without_each_node
from checker.workflows import Workflow, run_workflow


def restart_node(injector: FaultInjector, node: Node) -> None:
    start_time = time.time()
    node.process.terminate()
    node.process.wait(HANG_TIMEOUT_SECONDS)
    injector.cluster.start_nodes([node])
    injector.wait_for_recovery()
    injector.load.history.append(
        "fault",
        fault="upgrade",
        target=node.role,
        node=node.name,
        address=node.address,
        is_outage=False,
        start=start_time,
        end=time.time(),
    )


def replace_version(administrator: Workflow, version: str, old_version: str) -> None:
    administrator.run_step("delete a tagged version", f"pinch delete {old_version}", "", [1, 2], ["stable"])
    administrator.run_step("move the tag", f"pinch tag {version} stable --force", f"{version}\n")
    administrator.run_step("delete", f"pinch delete {old_version}")
    administrator.run_step("collect", "pinch gc $DATASET")
    administrator.run_step("list the deleted version", f"pinch ls {old_version}", "", [2])


def upgrade_nodes(old: Workflow, injector: FaultInjector, new_pinch: Pinch, step_seconds: float) -> None:
    """Change one dataset of the old build at every step. Until the last, only the old build publishes."""
    cluster, new = injector.cluster, copy.copy(old)
    new.select_build(new_pinch)
    contents, version = publish_base(old), f"{old.dataset}@1"
    old.run_step("tag", f"pinch tag {version} stable")
    cluster.pinch = new_pinch
    for node in [None, *cluster.select_nodes("metadata"), *cluster.select_nodes("storage")]:
        deadline = time.monotonic() + step_seconds
        if node:
            restart_node(injector, node)
        contents[f"sessions/{len(contents)}.bin"] = old.random.randbytes(100_000)
        old.write_files("source", contents)
        old_version, version = version, old.publish_source()
        replace_version(new, version, old_version)
        check_content(old, f"content with the old build at {version}", contents, "$DATASET@stable")
        time.sleep(max(deadline - time.monotonic(), 0))
    addition = {"sessions/upgraded.bin": new.random.randbytes(100_000)}
    new.write_files("addition", addition)
    replace_version(new, new.publish_source("addition", "--base $DATASET@stable --remove sub-0"), version)
    del contents["sub-0/raw.bin"]
    check_content(new, "content after the append", contents | addition, "$DATASET@stable")
    new.run_step("verify", "pinch verify $DATASET@stable copy")


def run_upgrade(cluster: LocalCluster, load: Load, new_pinch: Pinch, seconds: float) -> None:
    """`cluster` and `load` start with the old build. No restart is an outage, so nothing may fail."""
    injector = FaultInjector(cluster, load, 0, "no")
    step_seconds = seconds / (len(cluster.nodes) + 2)
    try:
        cluster.start_nodes(cluster.nodes)
        injector.wait_for_recovery()
        with load.run_clients():
            run_workflow(
                load, load.create_random("upgrade"), upgrade_nodes, injector, new_pinch, step_seconds
            )
        load.audit_versions()
        load.pinch = new_pinch
        load.audit_versions()
        with load.create_successor(new_pinch).run_clients():
            time.sleep(2 * step_seconds)
        audit_without_each_node(injector)
    except RecoveryError as error:
        load.history.append("recovery_failure", message=str(error))
    finally:
        cluster.kill_nodes(cluster.nodes)
