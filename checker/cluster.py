"""A cluster on this machine whose node processes the checker owns."""

import contextlib
import ctypes
import itertools
import json
import os
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from checker.commands import Pinch, signal_group
from checker.disks import mount_tmpfs

FIRST_NODE_GROUP_ID = 61000
METADATA_DISK_BYTES = 768 << 20
ISOLATED_HOST = "192.0.2.1"  # Not loopback, so TLS is on. It exists only in the checker's namespace.


@dataclass
class Node:
    name: str
    role: str
    address: str
    data_directory: Path
    # The Unix group of the node's processes, by which the firewall recognizes their packets.
    group_id: int | None
    process: subprocess.Popen | None = None

    def is_listening(self) -> bool:
        host, _, port = self.address.rpartition(":")
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0


class LocalCluster:
    def __init__(self, executable: Path, directory: Path, storage_node_count: int, is_isolated: bool) -> None:
        self.directory, self.is_isolated = directory, is_isolated
        self.pinch = Pinch(executable, directory / "client.toml")
        self.machines: list[list[Node]] = []
        self.has_small_disks = False
        self.copy_count = 2
        host = ISOLATED_HOST if is_isolated else "127.0.0.1"
        try:
            self.pinch.call_checked(
                "cluster", "up", directory, "--storage-nodes", storage_node_count, "--host", host
            )
        finally:
            self.pinch.call("cluster", "down", directory)
        self.nodes = [
            Node(
                entry["name"],
                entry["role"],
                entry["address"],
                Path(entry["data_directory"]),
                group_id if is_isolated else None,
            )
            for group_id, entry in enumerate(
                json.loads((directory / "cluster.json").read_text())["nodes"], FIRST_NODE_GROUP_ID
            )
        ]

    def assign_machines(self, machine_count: int) -> None:
        """Model storage nodes that share machines, although each has a failure domain of its own."""
        nodes = self.select_nodes("storage")
        self.machines = [nodes[index::machine_count] for index in range(machine_count)]
        for index, machine in enumerate(self.machines):
            for node in machine:
                path = self.directory / "nodes" / node.name / "node.toml"
                path.write_text(f'machine_id = "machine-{index}"\n{path.read_text()}')

    @contextlib.contextmanager
    def mount_small_disks(self, sizes: list[int]) -> Iterator[None]:
        """Unless `sizes` is empty, give each node a tmpfs. The storage nodes take `sizes` in turn."""
        self.has_small_disks, storage_sizes = bool(sizes), itertools.cycle(sizes)
        with contextlib.ExitStack() as stack:
            for node in self.nodes if sizes else []:
                size = next(storage_sizes) if node.role == "storage" else METADATA_DISK_BYTES
                stack.enter_context(mount_tmpfs(node.data_directory, size))
            yield

    def select_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def get_log_path(self, node: Node) -> Path:
        return self.directory / "logs" / f"{node.name}.log"

    def read_log_tail(self, node: Node) -> str:
        return self.get_log_path(node).read_text(errors="replace").rstrip().rpartition("\n")[2][:600]

    def start_nodes(self, nodes: list[Node], *options: str) -> None:
        for node in nodes:
            with self.get_log_path(node).open("a") as log:
                node.process = self.pinch.start(
                    *(node.role, "serve", self.directory / "nodes" / node.name),
                    *("--data-directory", node.data_directory, *options),
                    stdout=log,
                    stderr=log,
                    group=node.group_id,
                )

    def signal_nodes(self, nodes: list[Node], signal_number: int) -> None:
        for node in nodes:
            signal_group(node.process.pid, signal_number)

    def kill_nodes(self, nodes: list[Node]) -> None:
        running_nodes = [node for node in nodes if node.process]
        for node in running_nodes:
            signal_group(node.process.pid)
        for node in running_nodes:
            node.process.wait()
            node.process = None

    def list_exited_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.process and node.process.poll() is not None]

    def set_copy_count(self, copy_count: int) -> None:
        self.pinch.call_checked("cluster", "set", "copies", copy_count, "--yes")
        self.copy_count = copy_count

    def get_status(self) -> dict:
        return self.pinch.call("cluster", "status", "--json", "--check")


def enter_network_namespace() -> None:
    """Move this process, which must have no other thread yet, into a new network namespace."""
    clone_newnet = 0x40000000
    if ctypes.CDLL(None, use_errno=True).unshare(clone_newnet) != 0:
        raise OSError(ctypes.get_errno(), f"--isolate needs root: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{ISOLATED_HOST}/32", "dev", "lo"], check=True)
