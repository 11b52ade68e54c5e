"""An upgrade across protocol versions, as docs/operations.md describes it, with load before and after."""

import copy
import time

from checker.clients.appends import check_content, publish_base
from checker.cluster import LocalCluster
from checker.commands import HANG_TIMEOUT_SECONDS, Pinch
from checker.faults import FaultInjector, RecoveryError
from checker.load import Load
from checker.scenario import audit_without_each_node
from checker.workflows import Workflow, run_workflow


def restart_nodes(injector: FaultInjector, pinch: Pinch) -> None:
    """Stop every node, and start it with the build `pinch`."""
    cluster, start_time = injector.cluster, time.time()
    for node in cluster.nodes:
        node.process.terminate()
    for node in cluster.nodes:
        node.process.wait(HANG_TIMEOUT_SECONDS)
    cluster.pinch = pinch
    cluster.start_nodes(cluster.nodes)
    injector.wait_for_recovery()
    # No load runs meanwhile, so this excuses no failure.
    injector.load.history.append(
        "fault",
        fault="upgrade",
        target="cluster",
        node="",
        address="",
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


def upgrade_nodes(old: Workflow, injector: FaultInjector, new_pinch: Pinch) -> None:
    """Each build is refused by the other's nodes, and the new one changes a dataset of the old one."""
    new = copy.copy(old)
    new.select_build(new_pinch)
    contents, version = publish_base(old), f"{old.dataset}@1"
    old.run_step("tag", f"pinch tag {version} stable")
    for script in (f"pinch delete --force {version}", f"pinch run {version} --no-mount -- true"):
        new.run_step("use the old cluster", script, "", [69], ["upgrade Pinch on the cluster's nodes"])
    restart_nodes(injector, new_pinch)
    for script in (f"pinch delete --force {version}", f"pinch run {version} --no-mount -- true"):
        old.run_step("use the new cluster", script, "", [77], ["upgrade Pinch on the client's machine"])
    check_content(new, "content after the upgrade", contents, "$DATASET@stable")
    addition = {"sessions/upgraded.bin": new.random.randbytes(100_000)}
    new.write_files("addition", addition)
    replace_version(new, new.publish_source("addition", "--base $DATASET@stable --remove sub-0"), version)
    del contents["sub-0/raw.bin"]
    check_content(new, "content after the append", contents | addition, "$DATASET@stable")
    new.run_step("verify", "pinch verify $DATASET@stable copy")


def run_upgrade(cluster: LocalCluster, load: Load, new_pinch: Pinch, seconds: float) -> None:
    """`cluster` and `load` start with the old build. Each build runs the load for half of `seconds`."""
    injector = FaultInjector(cluster, load, 0, "no")
    try:
        cluster.start_nodes(cluster.nodes)
        injector.wait_for_recovery()
        with load.run_clients():
            time.sleep(seconds / 2)
        load.audit_versions()
        run_workflow(load, load.create_random("upgrade"), upgrade_nodes, injector, new_pinch)
        load.pinch = new_pinch
        load.audit_versions()
        with load.create_successor(new_pinch).run_clients():
            time.sleep(seconds / 2)
        audit_without_each_node(injector)
    except RecoveryError as error:
        load.history.append("recovery_failure", message=str(error))
    finally:
        cluster.kill_nodes(cluster.nodes)
