"""The node processes of a local cluster, and cluster.json, which lists them."""

import contextlib
import itertools
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import psutil

from pinch.common.config_file import read_configuration_file
from pinch.common.errors import UsageError
from pinch.common.system.files import write_private_file
from pinch.server.node.settings import NodeRole
from pinch.tools.cluster.provisioning import get_node_directory

STATE_FILE_NAME = "cluster.json"
STOP_TIMEOUT_SECONDS = 10


class LocalNode(msgspec.Struct):
    name: str
    role: NodeRole
    address: str
    data_directory: str
    pid: int | None = None
    is_registered: bool = False  # A storage node has been added to the placement.


class LocalCluster(msgspec.Struct):
    host: str
    nodes: list[LocalNode]
    is_bootstrapped: bool = False
    format_version: Literal[1] = 1
    is_starting: bool = False  # Nodes may be running whose PIDs are not recorded.


def load_local_cluster(directory: Path) -> LocalCluster:
    try:
        cluster = msgspec.json.decode(read_configuration_file(directory / STATE_FILE_NAME), type=LocalCluster)
    except (OSError, ValueError) as error:
        raise UsageError(f"{directory} does not hold a local cluster: {error}") from None
    if cluster.is_starting:
        nodes = {node.data_directory: node for node in cluster.nodes}
        for process in psutil.process_iter(["cmdline"]):
            for option, value in itertools.pairwise(process.info["cmdline"] or ()):
                if option == "--data-directory" and value in nodes:
                    nodes.pop(value).pid = process.pid
    return cluster


def save_local_cluster(directory: Path, cluster: LocalCluster) -> None:
    write_private_file(directory / STATE_FILE_NAME, msgspec.json.format(msgspec.json.encode(cluster)) + b"\n")


def list_configured_nodes(directory: Path, cluster: LocalCluster) -> list[LocalNode]:
    """Omit the storage nodes whose node directory is deleted, which is the last step of retiring one."""
    return [
        node
        for node in cluster.nodes
        if node.role != "storage" or get_node_directory(directory, node.name).exists()
    ]


def get_log_file(directory: Path, node: LocalNode) -> Path:
    return directory / "logs" / f"{node.name}.log"


def find_process(node: LocalNode) -> psutil.Process | None:
    """Return the node's process if it is running. Its PID may since have been given to another."""
    with contextlib.suppress(psutil.Error):
        if node.pid is not None and node.data_directory in (process := psutil.Process(node.pid)).cmdline():
            return process
    return None


def start_process(
    directory: Path, node: LocalNode, bootstrap: bool = False, command_prefix: Sequence[str] = ()
) -> subprocess.Popen[bytes]:
    command = [
        *command_prefix,
        *(sys.executable, "-P", "-m", "pinch", node.role, "serve"),
        *(str(get_node_directory(directory, node.name)), "--data-directory", node.data_directory),
        *(["--bootstrap"] if bootstrap and node.role == "metadata" else []),
    ]
    log_file = get_log_file(directory, node)
    log_file.parent.mkdir(exist_ok=True)
    with log_file.open("ab") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True
        )
    node.pid = process.pid
    return process


def stop_processes(nodes: Iterable[LocalNode], signal_number: int = signal.SIGTERM) -> None:
    """Signal the nodes, and return once they and their children have exited."""
    processes = []
    for node in nodes:
        if process := find_process(node):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes += [process, *process.children(recursive=True)]
                process.send_signal(signal_number)
                process.resume()
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    while processes := [process for process in processes if _is_running(process)]:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill() if time.monotonic() > deadline else process.resume()
        time.sleep(0.01)


def _is_running(process: psutil.Process) -> bool:
    """A zombie's other threads may still hold its files and sockets."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False
