"""The whole check on one machine: faults under load, an audit without each node, then loss of data."""

import itertools
import time

from checker.analysis import INTERFACES
from checker.cluster import LocalCluster
from checker.damage import damage_files
from checker.faults import FaultInjector, RecoveryError
from checker.load import Load
from checker.runs import RunPlan


def audit_without_each_node(injector: FaultInjector) -> None:
    load = injector.load
    for generation, node in enumerate(injector.cluster.nodes):
        if node.role == "storage" and generation % 2:
            load.publish_tree(load.datasets[0], "audit", generation)  # No time for a background repair.
        with injector.keep_stopped([node]):
            load.audit_versions()
        injector.wait_for_recovery()


def read_lost_data(cluster: LocalCluster, load: Load) -> None:
    """Damage every replica. Analyses that swallow errors must still fail, with the chunk named."""
    for node in cluster.select_nodes("storage"):
        damage_files(node.data_directory, "flipped_bytes", 1, load.create_random("data loss"))
    load.execute_plans(
        [
            RunPlan(load.versions[-1], interface, "sequential", 0, True, stall_timeout=5, phase="data_loss")
            for interface in INTERFACES
        ]
    )


def run_scenario(
    cluster: LocalCluster, load: Load, fault_count: int, seconds: float, maximum_fault_seconds: float
) -> None:
    injector = FaultInjector(cluster, load, maximum_fault_seconds)
    try:
        for node in cluster.nodes:
            injector.take_snapshot(node)
        cluster.start_nodes(cluster.nodes)
        injector.wait_for_recovery()
        deadline = time.monotonic() + seconds
        with load.run_clients():
            for kind, node in itertools.islice(injector.draw_faults(), fault_count):
                injector.inject_fault(kind, node)
                if time.monotonic() > deadline:
                    break
        audit_without_each_node(injector)
        read_lost_data(cluster, load)
    except RecoveryError as error:
        load.history.append("recovery_failure", message=str(error))
    finally:
        cluster.kill_nodes(cluster.nodes)
