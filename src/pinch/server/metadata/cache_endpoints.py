"""Enrolls cache nodes, and lists those that have announced themselves. The list is soft state."""

import time

from aiohttp import web
from msgspec.structs import replace

from pinch.common.config_file import read_configuration_file
from pinch.common.transport.certificates import create_peer_certificate
from pinch.common.transport.server import create_response, get_claims, read_message, require_role
from pinch.common.transport.tokens import Claims, create_token_id
from pinch.model.messages import CacheStatus
from pinch.server.metadata.token_endpoints import TokenEndpoints
from pinch.server.node.settings import Enrollment, NodeSettings

LIVE_SECONDS = 5
LISTED_SECONDS = 3600


class CacheEndpoints:
    def __init__(self, settings: NodeSettings, tokens: TokenEndpoints) -> None:
        self._settings = settings
        self._tokens = tokens
        self._announcements: dict[str, tuple[CacheStatus, float]] = {}  # By address.

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/caches", self._get_addresses),
            *require_role("node", web.put("/v1/caches", self._record_announcement), permits_cache=True),
            *require_role("admin", web.post("/v1/caches", self._enroll_node)),
        ]

    def list_nodes(self) -> list[CacheStatus]:
        now = time.monotonic()
        self._announcements = {
            address: item for address, item in self._announcements.items() if now - item[1] < LISTED_SECONDS
        }
        return [replace(node, is_live=now - at < LIVE_SECONDS) for node, at in self._announcements.values()]

    def group_live_addresses(self) -> dict[str, list[str]]:
        sites: dict[str, list[str]] = {}
        for node in self.list_nodes():
            if node.is_live:
                sites.setdefault(node.site, []).append(f"{node.address}#{node.fingerprint.hex()}")
        return sites

    async def _get_addresses(self, request: web.Request) -> web.Response:
        return create_response(self.group_live_addresses())

    async def _record_announcement(self, request: web.Request) -> web.Response:
        node = await read_message(request, CacheStatus)
        self._announcements[node.address] = node, time.monotonic()
        return create_response()

    async def _enroll_node(self, request: web.Request) -> web.Response:
        node, own = await read_message(request, CacheStatus), self._settings
        claims = Claims("node", subject=node.name, token_id=create_token_id(), is_cache=True)
        settings = NodeSettings(
            format_version=1,
            name=node.name,
            role="cache",
            address=node.address,
            public_key=own.public_key,
            first_public_key=own.first_public_key,
            token=await self._tokens.issue_token(claims, get_claims(request).subject),
            replicas=own.replicas,
            tuning=own.tuning,
            site=node.site,
            cache_bytes=node.size_bytes,
        )
        ca_certificate = read_configuration_file(own.ca_certificate_file)
        # No node has the CA's key, so workers are told the certificate's fingerprint.
        return create_response(Enrollment(settings, ca_certificate, create_peer_certificate()))
