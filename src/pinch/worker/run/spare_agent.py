"""The first stage of `pinch run`: it connects to a replica, and forks the agent (journal/launch-time.md).

The TCP handshake overlaps the imports that both processes need, such as msgspec and the messages. The fork
follows those, so that the processes share them, and precedes the parsing of the arguments.
"""

import contextlib
import functools

from pinch.common.config_file import read_client_file
from pinch.common.errors import PinchError
from pinch.common.system.child import Child, reserve_standard_descriptors
from pinch.worker.agent.early_connection import EarlyConnection
from pinch.worker.shared_agent.address import connect_to_shared_agent

spare_agents: list[Child] = []
# The spare agent's configuration must be the run's, and the file may be a pipe.
read_client_file_once = functools.cache(read_client_file)


def fork_spare_agent() -> None:
    """Fork the process that `start_agent` will use, unless a shared agent is running."""
    reserve_standard_descriptors()
    if connection := connect_to_shared_agent():
        connection.close()
        return
    with contextlib.suppress(PinchError):  # The command reports it, after any error in its arguments.
        file = read_client_file_once()
        match file.table.get("metadata_addresses"):
            case [*addresses] if addresses and all(isinstance(address, str) for address in addresses):
                early_connection = EarlyConnection(addresses)
                with early_connection.connect_before_fork() as descriptors:
                    from pinch.common.config import convert_client_file

                    ca_certificate = convert_client_file(file).ca_certificate
                    spare_agents.append(fork_agent(early_connection, ca_certificate, *descriptors))


def fork_agent(early_connection: EarlyConnection, ca_certificate: str, *kept_descriptors: int) -> Child:
    from pinch.worker.agent.process import run_private_agent

    def main(owner_descriptor: int) -> None:
        early_connection.start_thread(ca_certificate)
        run_private_agent(owner_descriptor, early_connection)

    return Child(main, *kept_descriptors)
