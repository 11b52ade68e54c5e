"""A private agent's process. Run with `python -m`, it has its owner's connection as standard input.

It connects to the cluster and asks for admission before most of its imports, which take longer than both.
"""

import gc
import importlib
import os
import socket
from typing import NoReturn

import msgspec

from pinch.common.system.signals import ignore_job_signals
from pinch.common.system.threads import reduce_thread_address_space
from pinch.model.names import parse_reference
from pinch.model.protocol import AdmissionRequest
from pinch.worker.agent.early_connection import ADMISSION_TARGET, EarlyConnection, EarlyRequest
from pinch.worker.ipc.enclosing_run import EnclosingRun
from pinch.worker.ipc.launch import Launch, receive_launch


def run_private_agent(owner_descriptor: int, early_connection: EarlyConnection | None = None) -> NoReturn:
    gc.disable()  # Until the imports are done.
    ignore_job_signals()
    owner = socket.socket(fileno=owner_descriptor)
    if early_connection:
        importlib.import_module("asyncio")  # While the owner parses its arguments.
    launch, descriptors = wait_for_launch(owner)
    if early_connection is None:
        early_connection = EarlyConnection(launch.settings.config.metadata_addresses)
        early_connection.start_thread(launch.settings.config.ca_certificate)
    early_connection.send_request(create_early_request(launch))
    from pinch.worker.agent.lifetime import run_agent

    run_agent(owner, launch, descriptors, early_connection=early_connection)


def create_early_request(launch: Launch) -> EarlyRequest | None:
    """Return None if there is no reference, or if an enclosing run must resolve it first."""
    settings = launch.settings
    if launch.reference is None or settings.enclosing_run != EnclosingRun():
        return None
    run_id, target = os.urandom(16).hex(), f"{ADMISSION_TARGET}?request_id={os.urandom(16).hex()}"
    request = AdmissionRequest(*parse_reference(launch.reference), run_id, settings.trace_query)
    return EarlyRequest(target, settings.config.token, msgspec.msgpack.encode(request), run_id)


def wait_for_launch(owner: socket.socket) -> tuple[Launch, list[int]]:
    launch, descriptors = receive_launch(owner)
    if launch is None:
        os._exit(0)
    return launch, descriptors


if __name__ == "__main__":
    # As a child of the script, it would be killed with a pool's workers, and waited for by `os.wait`.
    if os.fork():
        os._exit(0)
    reduce_thread_address_space()
    run_private_agent(0)
