"""Sends heartbeat requests to all storage nodes, over connections that stay open."""

import asyncio
import time

from pinch.common.errors import PinchError
from pinch.common.transport.client import decode_message
from pinch.common.transport.pipelined_client import PipelinedClient
from pinch.common.transport.status import DiskFailedError
from pinch.common.transport.tasks import run_for_each
from pinch.common.transport.timeouts import scale_timeout
from pinch.common.transport.tls import create_client_context
from pinch.model.messages import Heartbeat
from pinch.model.ownership import Member, Placement
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.epoch import OUTDATED_DISKS_MESSAGE

# A probe may make its node connect and fetch the placement. The window paces that work to what the replicas
# can do, and keeps the probes' answers from delaying admissions.
WINDOW_PROBE_COUNT = 32
MAX_WINDOW_SECONDS = 0.25  # A silent node leaves the window after this long.
SILENCE_TIMEOUT_FACTOR = 3


class Prober:
    def __init__(self, settings: NodeSettings, timeout_seconds: float) -> None:
        self.answer_times: dict[str, float] = {}  # By node name. Includes answers after the timeout.
        self.latest_heartbeats: dict[str, Heartbeat] = {}  # Likewise, unless a later probe has failed.
        self.disk_failures: dict[str, str] = {}  # By node name, from the latest probe that has ended.
        self.refusing_names: set[str] = set()  # Likewise, the nodes that refuse the placement as outdated.
        self._token = settings.token
        self._timeout_seconds = scale_timeout(timeout_seconds)
        tls_context = create_client_context(settings.create_client_config().ca_certificate)
        self._client = PipelinedClient(tls_context, SILENCE_TIMEOUT_FACTOR * self._timeout_seconds)
        # A node answers a connection in order, and a commit's request reads its disk.
        self._commit_client = PipelinedClient(tls_context, SILENCE_TIMEOUT_FACTOR * self._timeout_seconds)
        self._probes: set[asyncio.Task[None]] = set()

    async def send_request(self, member: Member, target: str, follows_probes: bool) -> bytes:
        """Send a GET request, without a timeout. With follows_probes, earlier probes are answered first."""
        client = self._client if follows_probes else self._commit_client
        return await client.send_request(member.address, "GET", target, self._token)

    async def probe_nodes(self, placement: Placement, watermark: int = 0) -> dict[str, Heartbeat]:
        """Return the heartbeats that arrive in time. A node answers once it has reached placement.epoch."""
        heartbeats: dict[str, Heartbeat] = {}
        probes = []

        async def probe_node(member: Member) -> None:
            is_refusing = False
            target = f"/v1/heartbeat?epoch={placement.epoch}&watermark={watermark}"
            try:
                body = await self.send_request(member, target, True)
                if (heartbeat := decode_message(body, Heartbeat)).name == member.name:
                    heartbeats[member.name] = self.latest_heartbeats[member.name] = heartbeat
                    self.answer_times[member.name] = time.monotonic()
            except DiskFailedError as error:
                self.latest_heartbeats.pop(member.name, None)
                self.disk_failures[member.name] = str(error)
                return
            except PinchError as error:
                self.latest_heartbeats.pop(member.name, None)
                is_refusing = OUTDATED_DISKS_MESSAGE in str(error)
            finally:
                (self.refusing_names.add if is_refusing else self.refusing_names.discard)(member.name)
            self.disk_failures.pop(member.name, None)

        async def start_probe(member: Member) -> None:
            probes.append(probe := asyncio.create_task(probe_node(member)))
            self._probes.add(probe)
            probe.add_done_callback(self._probes.remove)
            await asyncio.wait([probe], timeout=MAX_WINDOW_SECONDS)

        for client in (self._client, self._commit_client):
            client.close_connections({member.address for member in placement.members})
        await run_for_each(start_probe, placement.members, WINDOW_PROBE_COUNT)
        if pending := [probe for probe in probes if not probe.done()]:
            await asyncio.wait(pending, timeout=self._timeout_seconds)
        return dict(heartbeats)
