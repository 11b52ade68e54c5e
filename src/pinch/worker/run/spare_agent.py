"""Forks a private agent. `pinch run` does that before it imports click (journal/launch.md).

The fork follows the imports that both processes need, such as the messages, so that they share those.
"""

import contextlib
import functools

from pinch.common.config import ClientConfig, load_client_config
from pinch.common.errors import PinchError
from pinch.common.system.child import Child
from pinch.worker.agent.early_connection import EarlyConnection
from pinch.worker.agent.process import run_private_agent
from pinch.worker.shared_agent.address import connect_to_shared_agent

spare_agents: list[Child] = []
# The spare agent's configuration must be the run's, and the file may be a pipe.
load_config_once = functools.cache(load_client_config)


def fork_spare_agent() -> None:
    """Fork the process that `start_agent` will use, unless a shared agent is running."""
    if connection := connect_to_shared_agent():
        connection.close()
        return
    with contextlib.suppress(PinchError):  # The command reports it, after any error in its arguments.
        spare_agents.append(fork_agent(load_config_once()))


def fork_agent(config: ClientConfig) -> Child:
    return Child(lambda owner_descriptor: run_private_agent(owner_descriptor, EarlyConnection(config)))
