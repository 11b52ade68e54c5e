"""The gateway of `pinch serve`. Its exit status reaches no client, so a failed read waits for an agent."""

import asyncio
import signal
import socket
import ssl
import time
from collections.abc import Callable, Collection
from http import HTTPStatus

from pinch.common.errors import PinchError
from pinch.common.system.notices import print_notice
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.gateway.endpoint import Endpoint
from pinch.worker.gateway.exchange import Exchange
from pinch.worker.gateway.s3 import RequestError
from pinch.worker.gateway.server import Gateway
from pinch.worker.mount.standalone.recovery import AgentRecovery

NOTICE_INTERVAL_SECONDS = 10
SETTLE_SECONDS = 0.05  # For the event loop to see the connections that were closed before the signal.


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
        self.failure: str | None = None  # Why a client may have taken data for absent.
        self._next_notice_time = 0.0

    def _handle_read_failure(self, client: AgentClient, error: PinchError) -> None:
        self._recovery.wait_for_agent(client, error)

    def _check_client(self, exchange: Exchange, has_secret: bool, bucket: str) -> None:
        """Without TLS it listens on loopback, where every user can see a client's URL in `ps`."""
        super()._check_client(exchange, has_secret, bucket)
        if not (exchange.request.secure or self._is_owner(exchange)):
            message = "`pinch serve` answers other users only with --tls-certificate"
            raise RequestError(HTTPStatus.FORBIDDEN, "AccessDenied", message)

    def _handle_abandonment(self, exchange: Exchange) -> None:
        if time.monotonic() >= self._next_notice_time:
            self._next_notice_time = time.monotonic() + NOTICE_INTERVAL_SECONDS
            print_notice(self._describe_abandonment(exchange))

    def _find_interruption(self) -> str | None:
        """Return why the stop of this server may give a client an error in place of data."""
        remedy = "It may take the data for absent: end the clients before `pinch serve`"
        for exchange in self._tracker.list_open_exchanges():
            if not exchange.is_answered():
                return f"the server has stopped during {self._describe_request(exchange)}. {remedy}"
        if self._tracker.has_zarr_2_client():
            return f"the server has stopped while a client of a Zarr 2 array was connected. {remedy}"
        return None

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
            await asyncio.sleep(SETTLE_SECONDS)
            self.failure = self._find_interruption() or self._find_timeout()
