"""A rolling upgrade under load, in the order of docs/runbooks.md."""

import time
from dataclasses import replace

from checker.cluster import LocalCluster
from checker.commands import HANG_TIMEOUT_SECONDS, Pinch
from checker.faults import FaultInjector, RecoveryError
from checker.load import Load
from checker.scenario import audit_without_each_node


def run_upgrade(cluster: LocalCluster, load: Load, new_pinch: Pinch, seconds: float) -> None:
    """`cluster` and `load` start with the old build. No restart is an outage, so nothing may fail."""
    injector = FaultInjector(cluster, load, 0, "no")
    step_seconds = seconds / (len(cluster.nodes) + 2)
    try:
        cluster.start_nodes(cluster.nodes)
        injector.wait_for_recovery()
        with load.run_clients():
            time.sleep(step_seconds)
            cluster.pinch = new_pinch
            for node in cluster.select_nodes("metadata") + cluster.select_nodes("storage"):
                start_time = time.time()
                node.process.terminate()
                node.process.wait(HANG_TIMEOUT_SECONDS)
                cluster.start_nodes([node])
                injector.wait_for_recovery()
                load.history.append(
                    "fault",
                    fault="upgrade",
                    target=node.name,
                    is_outage=False,
                    start=start_time,
                    end=time.time(),
                )
                time.sleep(step_seconds)
        load.audit_versions()
        load.pinch = new_pinch
        load.audit_versions()
        new_options = replace(load.options, seed=load.options.seed + 1)  # The seed names datasets and tags.
        new_load = Load(new_pinch, load.history, load.work_directory, new_options)
        with new_load.run_clients():
            time.sleep(step_seconds)
        new_load.audit_versions()
        audit_without_each_node(injector)
    except RecoveryError as error:
        load.history.append("recovery_failure", message=str(error))
    finally:
        cluster.kill_nodes(cluster.nodes)
