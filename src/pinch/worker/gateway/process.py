"""A run's gateway process, as the launcher sees it. Only that process imports aiohttp."""

import os
import socket

import msgspec

from pinch.common.errors import AdmissionError
from pinch.common.system.child import Child
from pinch.common.system.procfs import read_cpu_seconds
from pinch.model.protocol import Version
from pinch.worker.gateway.endpoint import LOOPBACK_HOST, Endpoint, create_endpoint
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, encode_packet


class GatewayProcess:
    """Create it before admission, call `serve_version`, and call `stop_server` before the agent ends."""

    endpoint: Endpoint  # Set by `serve_version`.

    def __init__(self, agent_address: str, has_s3: bool) -> None:
        self.has_s3 = has_s3
        self._agent_address = agent_address
        self.cpu_seconds = 0.0  # Set by `stop_server`.
        self._exit_status: int | None = None
        try:
            listener = socket.create_server((LOOPBACK_HOST, 0), backlog=socket.SOMAXCONN)
        except OSError as error:
            raise AdmissionError(f"the gateway cannot listen on {LOOPBACK_HOST}: {error.strerror}") from None
        self._origin = f"http://{LOOPBACK_HOST}:{listener.getsockname()[1]}"
        # While the launcher has it open, connections to a starting or dead server wait instead of failing.
        self.listener_descriptor = listener.detach()
        self.server = Child(self._run_server, self.listener_descriptor)

    def serve_version(self, version: Version) -> None:
        self.endpoint = create_endpoint(self._origin, version)
        self.server.send(encode_packet(self.endpoint))

    def stop_server(self) -> str | None:
        """Return why requests may have failed without the agent's knowledge. It may be called again."""
        if self._exit_status is None:
            self.cpu_seconds = read_cpu_seconds(self.server.pid)
            self._exit_status = self.server.stop()
        if self._exit_status:
            return f"the gateway exited with status {self._exit_status}, so requests may have failed"
        return None

    def _run_server(self, owner_descriptor: int) -> None:
        # At its import, aiohttp loads the system's CA certificates, which this process never uses.
        os.environ["SSL_CERT_FILE"] = os.devnull
        from pinch.worker.gateway.run_gateway import serve_run  # This import overlaps with admission.

        if packet := os.read(owner_descriptor, MAX_MESSAGE_BYTES):
            endpoint = msgspec.msgpack.decode(packet, type=Endpoint)
            listener = socket.socket(fileno=self.listener_descriptor)
            serve_run(listener, owner_descriptor, self._agent_address, endpoint, self.has_s3)
