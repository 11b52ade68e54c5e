"""Injects seeded faults, one at a time, and waits for the cluster to recover from each."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from checker.cluster import LocalCluster, Node
from checker.commands import wait_until
from checker.damage import DAMAGE_KINDS, LARGE_FILE_BYTES, damage_files, restore_files
from checker.disks import DISK_FAULT_KINDS, LoopDisk, fill_disk
from checker.firewall import drop_packets
from checker.load import Load
from checker.runs import RunPlan

RECOVERY_TIMEOUT_SECONDS = 120
DISK_REPAIR_TIMEOUT_SECONDS = 60
SINGLE_NODE_KINDS = ("kill", "pause", "empty_disk", "rollback", "empty_disk_after_publish", *DAMAGE_KINDS)
PARTITION_KINDS = ("partition", "one_way_partition")
FULL_DISK_KINDS = ("full_disk", "restart_on_full_disk")
# Each makes the cluster unavailable for a while, and must lose nothing.
OUTAGE_KINDS = ("restart_all", "restart_all_one_rollback", "metadata_outage", "storage_outage")
DAMAGED_OUTAGE_KIND = "restart_all_one_damaged"
METADATA_FAULT_KINDS = ("paused_etcd", DAMAGED_OUTAGE_KIND)
TWO_LOSSES_KIND = "two_losses"
LOSS_KINDS = ("kill", "empty_disk", "rollback", *DAMAGE_KINDS)
THREE_COPY_KINDS = (TWO_LOSSES_KIND, "two_empty_disks", "two_pauses", "change_copies")


class RecoveryError(Exception):
    """The cluster did not become healthy, so a further fault would be outside the fault model."""


class FaultInjector:
    def __init__(
        self,
        cluster: LocalCluster,
        load: Load,
        maximum_seconds: float,
        disk_faults: str,
        metadata_faults: str = "no",
    ) -> None:
        """`disk_faults` and `metadata_faults` are "no", "also" or "only"."""
        self.disk_faults, self.metadata_faults = disk_faults, metadata_faults
        self.cluster, self.load, self.maximum_seconds = cluster, load, maximum_seconds
        self.random = load.create_random("faults")
        self._affected_names: set[str] = set()  # The nodes of the current fault.

    def draw_faults(self, selected_kinds: list[str]) -> Iterator[tuple[str, Node]]:
        """Yield shuffled rounds of all faults, with single-node faults once for each role."""
        kinds = SINGLE_NODE_KINDS + (PARTITION_KINDS if self.cluster.is_isolated else ())
        kinds += FULL_DISK_KINDS if self.cluster.has_small_disks else ()
        faults = [(kind, role) for kind in kinds for role in ("storage", "metadata")]
        faults += [(kind, "metadata") for kind in OUTAGE_KINDS] + [("drain", "storage")]
        faults += [("machine", "storage")] if self.cluster.machines else []
        faults += [(kind, "storage") for kind in THREE_COPY_KINDS if self.cluster.copy_count == 3]
        disk_faults = [(kind, role) for kind in DISK_FAULT_KINDS for role in ("storage", "metadata")]
        faults = {"no": faults, "also": faults + disk_faults, "only": disk_faults}[self.disk_faults]
        metadata_faults = [(kind, "metadata") for kind in METADATA_FAULT_KINDS]
        faults = {"no": faults, "also": faults + metadata_faults, "only": metadata_faults}[
            self.metadata_faults
        ]
        if unknown_kinds := set(selected_kinds) - {kind for kind, _ in faults}:
            raise ValueError(f"--fault-kinds names faults that are not enabled: {sorted(unknown_kinds)}")
        faults = [(kind, role) for kind, role in faults if not selected_kinds or kind in selected_kinds]
        while True:
            for kind, role in self.random.sample(faults, len(faults)):
                yield kind, self.random.choice(self.cluster.select_nodes(role))

    def get_snapshot_directory(self, node: Node) -> Path:
        return self.cluster.directory / "snapshots" / node.name

    def take_snapshot(self, node: Node) -> None:
        snapshot_directory = self.get_snapshot_directory(node)
        shutil.rmtree(snapshot_directory, ignore_errors=True)
        snapshot_directory.parent.mkdir(exist_ok=True)
        subprocess.run(["cp", "-a", node.data_directory, snapshot_directory], check=True)

    def replace_disk(self, node: Node, with_snapshot: bool) -> None:
        subprocess.run(["find", node.data_directory, "-mindepth", "1", "-delete"], check=True)
        if with_snapshot:
            source = f"{self.get_snapshot_directory(node)}/."
            subprocess.run(["cp", "-a", source, node.data_directory], check=True)

    @contextlib.contextmanager
    def keep_stopped(self, nodes: list[Node]) -> Iterator[None]:
        self._affected_names.update(node.name for node in nodes)
        self.cluster.kill_nodes(nodes)
        yield
        self.cluster.start_nodes(nodes)

    def partition_node(self, node: Node, is_one_way: bool, seconds: float) -> None:
        """Drop what `node` sends and, unless `is_one_way`, what it would receive on its connections."""
        matches = [f"meta skgid {node.group_id}"]
        listeners = subprocess.run(["ss", "-Htanp"], capture_output=True, text=True, check=True).stdout
        pids = subprocess.run(["pgrep", "-g", str(node.process.pid)], capture_output=True, text=True).stdout
        for line in [] if is_one_way else listeners.splitlines():
            if any(f"pid={pid}," in line for pid in pids.split()):
                matches.append(f"tcp dport {line.split()[3].rpartition(':')[2]}")
        with drop_packets("checker", matches):
            time.sleep(seconds)

    def pause_etcd(self, node: Node, seconds: float) -> None:
        """The replica keeps accepting requests, which its etcd executes late."""
        children = psutil.Process(node.process.pid).children()
        for signal_number, sleep_seconds in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0):
            for child in children:
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.send_signal(signal_number)
            time.sleep(sleep_seconds)

    def damage_during_outage(self, node: Node, generator: random.Random) -> None:
        """The damaged disk takes part in the recovery, which a running cluster would spare it."""
        with self.keep_stopped(self.cluster.nodes):
            damaged_files = damage_files(node.data_directory, generator.choice(DAMAGE_KINDS), 0.5, generator)
        self.wait_for_recovery(may_replace_disk=True)
        restore_files(damaged_files)

    def damage_node(self, node: Node, kind: str, seconds: float, generator: random.Random) -> None:
        # A running metadata replica is trusted, so its disk is damaged only while it is stopped.
        is_stopped = node.role == "metadata" or generator.random() < 0.5
        minimum_bytes = generator.choice([1, LARGE_FILE_BYTES]) if node.role == "storage" else 1
        with self.keep_stopped([node] if is_stopped else []):
            damaged_files = damage_files(node.data_directory, kind, 0.5, generator, minimum_bytes)
        time.sleep(seconds)
        if minimum_bytes > 1:  # Workers have had time to read a large file, so the small ones follow.
            damaged_files += damage_files(node.data_directory, kind, 0.5, generator, 1, minimum_bytes)
            time.sleep(seconds)
        self.wait_for_recovery(may_replace_disk=True)
        restore_files(damaged_files)

    def lose_nodes(self, losses: list[tuple[Node, str]], seconds: float, generator: random.Random) -> None:
        """Stop the nodes together, and restart each with the disk that its kind of LOSS_KINDS describes."""
        damaged_files = []
        with self.keep_stopped([node for node, _ in losses]):
            for node, kind in losses:
                if kind == "kill":
                    self.take_snapshot(node)
                elif kind in DAMAGE_KINDS:
                    damaged_files += damage_files(node.data_directory, kind, 0.5, generator)
                else:
                    self.replace_disk(node, with_snapshot=kind == "rollback")
            time.sleep(seconds)
        self.wait_for_recovery()
        restore_files(damaged_files)

    def apply_three_copy_fault(self, kind: str, node: Node, seconds: float, generator: random.Random) -> None:
        cluster = self.cluster
        others = [other for other in cluster.select_nodes("storage") if other is not node]
        nodes = [node, generator.choice(others)]
        if kind == "two_pauses":
            self.pause_nodes(nodes, seconds)
        elif kind == "change_copies":  # One loss for each change, since only two copies may exist.
            for copy_count, lost_node in zip((2, 3), nodes, strict=True):
                cluster.set_copy_count(copy_count)
                self.lose_nodes([(lost_node, generator.choice(LOSS_KINDS))], seconds, generator)
        else:
            self.wait_for_publish()
            kinds = generator.choices(LOSS_KINDS if kind == TWO_LOSSES_KIND else ["empty_disk"], k=2)
            self.lose_nodes(list(zip(nodes, kinds, strict=True)), seconds, generator)

    def pause_nodes(self, nodes: list[Node], seconds: float) -> None:
        self._affected_names.update(node.name for node in nodes)
        self.cluster.signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(seconds)
        self.cluster.signal_nodes(nodes, signal.SIGCONT)

    def fail_disk(self, node: Node, kind: str, generator: random.Random) -> None:
        """Move the node to a disk of its own, which fails under it and later recovers."""
        self.cluster.kill_nodes([node])
        with LoopDisk(node.data_directory) as disk:
            try:
                self.cluster.start_nodes([node])
                self.wait_for_recovery()
                with disk.inject_fault(kind):
                    is_repaired = self.wait_for_disk_repair(node, kind)
                    others = [other for other in self.cluster.select_nodes("storage") if other is not node]
                    if is_repaired and node.role == "storage" and len(others) > 2:
                        with self.keep_stopped([generator.choice(others)]):  # Tests what the status claims.
                            plan = RunPlan(self.load.herd_version, phase="audit", stall_timeout=30)
                            self.load.execute_plans([plan])
                if is_repaired:  # Otherwise the restart below lets the remaining faults be injected.
                    self.wait_for_recovery()
            finally:
                self.cluster.kill_nodes([node])
        self.cluster.start_nodes([node])

    def wait_for_disk_repair(self, node: Node, kind: str) -> bool:
        """Wait until the status blames the node's disk, and no longer counts a copy on it."""
        entries = [None]

        def is_repaired() -> bool:
            status = json.loads(self.cluster.get_status()["stdout"] or "{}")
            listed = status.get("storage_nodes", []) + status.get("metadata_replicas", [])
            entry = entries[0] = next((entry for entry in listed if entry["name"] == node.name), None)
            if entry is None or status["is_healthy"]:
                return False
            if node.role == "metadata":  # A hung disk may also silence it.
                return entry["phase"] != "serving" and (
                    "disk failure" in entry["detail"] or kind == "hung_disk"
                )
            is_settled = status["under_replicated_group_count"] == status["migrating_group_count"] == 0
            return is_settled and entry["state"] == "dead" and "disk failure" in entry["error"]

        start_time = time.time()
        result = wait_until(is_repaired, DISK_REPAIR_TIMEOUT_SECONDS, interval=0.3)
        self.load.history.append(
            "disk_repair", fault=kind, is_repaired=result, entry=entries[0], start=start_time, end=time.time()
        )
        return result

    def wait_for_publish(self) -> None:
        self.load.has_published.clear()
        self.load.has_published.wait(20)

    def apply_fault(self, kind: str, node: Node, seconds: float, generator: random.Random) -> None:
        cluster = self.cluster
        if kind in DAMAGE_KINDS:
            self.damage_node(node, kind, seconds, generator)
        elif kind == "paused_etcd":
            self.pause_etcd(node, seconds)
        elif kind == DAMAGED_OUTAGE_KIND:
            self.damage_during_outage(node, generator)
        elif kind in DISK_FAULT_KINDS:
            self.fail_disk(node, kind, generator)
        elif kind in FULL_DISK_KINDS:
            with fill_disk(node.data_directory):
                with self.keep_stopped([node] if kind == "restart_on_full_disk" else []):
                    time.sleep(seconds)
                self.wait_for_publish()
        elif kind in PARTITION_KINDS:
            self.partition_node(node, kind == "one_way_partition", seconds)
        elif kind in ("pause", "storage_outage"):
            self.pause_nodes([node] if kind == "pause" else cluster.select_nodes("storage"), seconds)
        elif kind in THREE_COPY_KINDS:
            self.apply_three_copy_fault(kind, node, seconds, generator)
        elif kind == "machine":
            with self.keep_stopped(next(machine for machine in cluster.machines if node in machine)):
                time.sleep(seconds)
        elif kind == "drain":
            cluster.pinch.call_checked("node", "drain", node.name)
            time.sleep(seconds)
            cluster.pinch.call_checked("node", "drain", node.name, "--cancel")
        else:
            if kind == "empty_disk_after_publish":
                self.wait_for_publish()
            nodes = cluster.select_nodes("metadata") if kind == "metadata_outage" else [node]
            with self.keep_stopped(cluster.nodes if kind.startswith("restart_all") else nodes):
                if kind == "kill":
                    self.take_snapshot(node)
                elif "empty_disk" in kind or "rollback" in kind:
                    self.replace_disk(node, with_snapshot="rollback" in kind)
                time.sleep(seconds)

    def wait_for_recovery(self, may_replace_disk: bool = False) -> None:
        def is_settled() -> bool:
            return bool(self.cluster.list_exited_nodes()) or self.cluster.get_status()["status"] == 0

        is_healthy = wait_until(is_settled, RECOVERY_TIMEOUT_SECONDS, interval=0.3)
        exited_nodes = self.cluster.list_exited_nodes()
        messages = [f"{node.name} exited: {self.cluster.read_log_tail(node)}" for node in exited_nodes]
        if len(exited_nodes) == 1 and may_replace_disk:
            # A violation. Replacing the disk, as an operator would, lets the remaining faults be injected.
            self.load.history.append("recovery_failure", message=messages[0])
            with self.keep_stopped(exited_nodes):
                self.replace_disk(exited_nodes[0], with_snapshot=False)
            self.wait_for_recovery()
        elif exited_nodes:
            raise RecoveryError("; ".join(messages))
        elif not is_healthy:
            raise RecoveryError(f"not healthy: {self.cluster.get_status()}")

    def inject_fault(self, kind: str, node: Node) -> None:
        # Most faults are short; one in eight lasts long enough for the node to be declared dead.
        is_outage = kind in (*OUTAGE_KINDS, DAMAGED_OUTAGE_KIND)
        is_long = self.random.random() < 1 / 8 and not is_outage
        seconds = self.maximum_seconds if is_long else self.random.uniform(0, min(3, self.maximum_seconds))
        start_time, self._affected_names = time.time(), {node.name}
        try:
            self.apply_fault(kind, node, seconds, random.Random(self.random.random()))
            self.wait_for_recovery()
        finally:
            self.load.history.append(
                "fault",
                fault=kind,
                target="cluster" if is_outage else node.role,
                node=node.name,
                nodes=sorted(self._affected_names),
                address=node.address,
                is_outage=is_outage,
                seconds=seconds,
                start=start_time,
                end=time.time(),
            )
