"""A private agent's process. Run with `python -m`, it has its owner's connection as standard input.

It connects to the cluster before most of its imports, which take longer than the handshakes.
"""

import gc
import os
import socket
from typing import NoReturn

from pinch.common.system.signals import ignore_job_signals
from pinch.common.system.threads import reduce_thread_address_space
from pinch.worker.agent.early_connection import EarlyConnection
from pinch.worker.ipc.launch import Launch, receive_launch


def run_private_agent(owner_descriptor: int, early_connection: EarlyConnection | None = None) -> NoReturn:
    gc.disable()  # Until the imports are done.
    ignore_job_signals()
    owner = socket.socket(fileno=owner_descriptor)
    received = None
    if early_connection is None:
        received = wait_for_launch(owner)
        early_connection = EarlyConnection(received[0].settings.config)
    from pinch.worker.agent.lifetime import run_agent

    run_agent(owner, *(received or wait_for_launch(owner)), early_connection=early_connection)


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
