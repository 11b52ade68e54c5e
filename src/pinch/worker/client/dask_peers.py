"""Finds the process of a dask client that has not imported pinch, by its connection to the scheduler."""

import os
import time
from typing import Any
from urllib.parse import urlsplit

import psutil

from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import read_initial_environment
from pinch.worker.client.process_tree import find_creator_pid, find_main_pid
from pinch.worker.client.task_workers import get_run_address
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE

SCAN_LIFETIME_SECONDS = 1  # Later, another process may have a closed connection's port.

_is_own_client: dict[str, bool] = {}  # By client ID.
_last_scan: tuple[float, dict[object, int | None]] = 0.0, {}  # Its time, and each connection's process.


def identify_client(client_id: str, connection: Any) -> None:
    is_tcp = connection is not None and connection.peer_address.startswith(("tcp://", "tls://"))
    pid = find_client_pid(connection.peer_address, connection.local_address) if is_tcp else None
    _is_own_client[client_id] = is_process_of_own_run(pid)


def is_client_of_own_run(scheduler: Any, client_id: str) -> bool:
    if client_id not in _is_own_client:  # It has connected before this process imported pinch.
        identify_client(client_id, getattr(scheduler.client_comms.get(client_id), "comm", None))
    return _is_own_client[client_id]


def is_process_of_own_run(pid: int | None) -> bool:
    """Whether it is a worker of this script, or has inherited this run's agent address."""
    agent_entry, main_pid = os.fsencode(f"{AGENT_ADDRESS_VARIABLE}={get_run_address()}"), find_main_pid()
    while pid:
        if pid == main_pid or agent_entry in read_initial_environment(pid):
            return True
        pid = find_creator_pid(pid)
    return False


def find_client_pid(client_address: str, scheduler_address: str) -> int | None:
    """Return None for another user or machine. Concurrent clients share a scan, which is slow."""
    global _last_scan
    client, scheduler_port = urlsplit(client_address), urlsplit(scheduler_address).port
    key = (client.hostname, client.port), (scheduler_port,)
    scan_time, pids = _last_scan
    if key not in pids or time.monotonic() - scan_time > SCAN_LIFETIME_SECONDS:
        pids = {}
        with suppress_system_errors:
            pids = {(item.laddr, item.raddr[1:]): item.pid for item in psutil.net_connections("tcp")}
        _last_scan = time.monotonic(), pids
    return pids.get(key)
