"""Finds the process of a dask client that has not imported pinch, by its connection to the scheduler."""

import functools
import os
from typing import Any
from urllib.parse import urlsplit

import psutil

from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import read_initial_environment
from pinch.worker.client.process_tree import find_creator_pid, find_main_pid
from pinch.worker.client.task_workers import get_run_address
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE


def is_client_of_own_run(scheduler: Any, client_id: str) -> bool:
    """Whether the client's process is a worker of this script, or has inherited this run's agent address."""
    connection = getattr(scheduler.client_comms.get(client_id), "comm", None)
    if connection is None or not connection.peer_address.startswith(("tcp://", "tls://")):
        return False
    pid = find_client_pid(client_id, connection.peer_address, connection.local_address)
    agent_entry, main_pid = os.fsencode(f"{AGENT_ADDRESS_VARIABLE}={get_run_address()}"), find_main_pid()
    while pid:
        if pid == main_pid or agent_entry in read_initial_environment(pid):
            return True
        pid = find_creator_pid(pid)
    return False


@functools.lru_cache(256)
def find_client_pid(client_id: str, client_address: str, scheduler_address: str) -> int | None:
    """Return None for another user or machine. `client_id` is only a cache key, since ports are reused."""
    client, scheduler_port = urlsplit(client_address), urlsplit(scheduler_address).port
    with suppress_system_errors:
        for item in psutil.net_connections("tcp"):
            if item.laddr == (client.hostname, client.port) and item.raddr[1:] == (scheduler_port,):
                return item.pid
    return None
