"""The whole check on one machine: faults under load, an audit without each node, a restore, loss of data."""

import itertools
import time

from checker.analysis import INTERFACES
from checker.clients.tokens import list_token_files, use_token
from checker.cluster import LocalCluster
from checker.commands import wait_until
from checker.damage import LARGE_FILE_BYTES, damage_files
from checker.faults import RECOVERY_TIMEOUT_SECONDS, FaultInjector, RecoveryError
from checker.health import check_machine_warning, lose_replicas
from checker.load import Load
from checker.runs import RunPlan
from checker.workflows import run_workflow

PHASES = ("health", "audit", "restore", "data-loss")  # They follow the faults, in this order.


def audit_without_each_node(injector: FaultInjector, node_count: int | None = None) -> None:
    load, nodes = injector.load, injector.cluster.nodes
    if node_count is not None:
        nodes = injector.random.sample(nodes, node_count)
    for generation, node in enumerate(nodes):
        if node.role == "storage" and generation % 2:
            load.publish_tree(load.datasets[0], "audit", generation)  # No time for a background repair.
        others = [other for other in injector.cluster.select_nodes("storage") if other is not node]
        with injector.keep_stopped([node, *injector.random.sample(others, injector.cluster.copy_count - 2)]):
            load.audit_versions()
        injector.wait_for_recovery()
    for machine in injector.cluster.machines:
        with injector.keep_stopped(machine):
            load.audit_versions()
        injector.wait_for_recovery()


def restore_metadata(injector: FaultInjector) -> None:
    """Lose all metadata disks, one version after a backup, and follow the runbook."""
    cluster, load = injector.cluster, injector.load
    backup_path, replicas = cluster.directory / "backup", cluster.select_nodes("metadata")
    cluster.pinch.call_checked("metadata", "backup", backup_path)
    lost_version = load.publish_tree(load.datasets[0], "after-backup", 0)
    start_time = time.time()
    cluster.kill_nodes(replicas)
    for replica in replicas:
        if injector.metadata_faults != "no":
            injector.take_snapshot(replica)
        injector.replace_disk(replica, with_snapshot=False)
    cluster.start_nodes(replicas, "--bootstrap")
    # A command fails at once if no replica accepts connections.
    wait_until(lambda: any(replica.is_listening() for replica in replicas), RECOVERY_TIMEOUT_SECONDS)
    result = cluster.pinch.call("metadata", "restore", backup_path)
    if result["status"] != 0:
        raise RecoveryError(f"the restore failed: {result['stderr']}")
    load.history.append("delete", version=lost_version, **result)
    load.history.append(
        "fault", fault="restore", target="cluster", is_outage=True, start=start_time, end=time.time()
    )
    injector.wait_for_recovery()
    for config in list_token_files(load)[-3:]:
        use_token(load, config)
    load.publish_tree(load.datasets[0], "after-restore", 0)
    if injector.metadata_faults != "no":  # The snapshot is from before the restore.
        injector.inject_fault("restart_all_one_rollback", injector.random.choice(replicas))
    cluster.pinch.call_checked("metadata", "allow-gc")
    load.history.append("gc", **cluster.pinch.call("gc", "--force"))
    load.audit_versions()


def read_lost_data(cluster: LocalCluster, load: Load, minimum_bytes: int) -> None:
    """Damage every replica of at least `minimum_bytes`. Analyses must fail, although they swallow errors."""
    for node in cluster.select_nodes("storage"):
        generator = load.create_random(f"data loss {minimum_bytes}")
        damage_files(node.data_directory, "flipped_bytes", 1, generator, minimum_bytes)
    load.execute_plans(
        [
            RunPlan(load.versions[-1], interface, "sequential", 0, True, stall_timeout=5, phase="data_loss")
            for interface in INTERFACES
        ]
    )


def republish_lost_data(load: Load) -> None:
    """Every replica is damaged, so the version is whole only if the publish counted none of them."""
    key = load.trees[load.versions[-1]]
    if version := load.publish_tree(key.dataset, key.publisher, key.generation):
        load.execute_plans([RunPlan(version, phase="audit", stall_timeout=30)])


def run_scenario(
    cluster: LocalCluster,
    load: Load,
    fault_count: int,
    seconds: float,
    maximum_fault_seconds: float,
    disk_faults: str,
    metadata_faults: str,
    audited_node_count: int | None,
    copy_count: int,
    fault_kinds: list[str],
    phases: list[str],
) -> None:
    injector = FaultInjector(cluster, load, maximum_fault_seconds, disk_faults, metadata_faults)
    try:
        for node in cluster.nodes:
            injector.take_snapshot(node)
        cluster.start_nodes(cluster.nodes)
        injector.wait_for_recovery()
        if copy_count != cluster.copy_count:
            cluster.set_copy_count(copy_count)
            injector.wait_for_recovery()
        deadline = time.monotonic() + seconds
        with load.run_clients():
            for kind, node in itertools.islice(injector.draw_faults(fault_kinds), fault_count):
                injector.inject_fault(kind, node)
                if time.monotonic() > deadline:
                    break
            for function in (check_machine_warning, lose_replicas) if "health" in phases else ():
                run_workflow(load, load.create_random(function.__name__), function, cluster)
            injector.wait_for_recovery()
        if "audit" in phases:
            audit_without_each_node(injector, audited_node_count)
        if "restore" in phases:
            restore_metadata(injector)
        if "data-loss" in phases:
            for minimum_bytes in (LARGE_FILE_BYTES, 1):
                read_lost_data(cluster, load, minimum_bytes)
            republish_lost_data(load)
    except RecoveryError as error:
        load.history.append("recovery_failure", message=str(error))
    finally:
        cluster.kill_nodes(cluster.nodes)
