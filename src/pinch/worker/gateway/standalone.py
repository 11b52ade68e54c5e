"""The gateway of `pinch serve`. No exit status reaches its clients, so a failed read waits for an agent."""

import asyncio
import signal
import socket
import ssl
from collections.abc import Callable, Collection

from pinch.common.errors import PinchError
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.gateway.endpoint import Endpoint
from pinch.worker.gateway.server import Gateway
from pinch.worker.mount.standalone.recovery import AgentRecovery


class StandaloneGateway(Gateway):
    def __init__(
        self,
        reader: VersionReader,
        endpoint: Endpoint,
        cors_origins: Collection[str],
        recovery: AgentRecovery,
    ) -> None:
        super().__init__(reader, endpoint, cors_origins)
        self._recovery = recovery

    def _handle_read_failure(self, client: AgentClient, error: PinchError) -> None:
        self._recovery.wait_for_agent(client, error)

    async def serve_until_signal(
        self, listener: socket.socket, tls_context: ssl.SSLContext | None, on_ready: Callable[[], None]
    ) -> None:
        is_stopped = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(number) != signal.SIG_IGN:  # As under nohup.
                asyncio.get_running_loop().add_signal_handler(number, is_stopped.set)
        async with self.serve_requests(listener, tls_context):
            on_ready()
            await is_stopped.wait()
