"""A storage node receives new revocations from a replica, and lists its own for nodes that reach none."""

from aiohttp import web

from pinch.common.transport.revocations import MAX_REVOCATIONS_BYTES, RevocationUpdate
from pinch.common.transport.server import create_response, read_message, require_role
from pinch.common.transport.tokens import Revocations, TokenVerifier
from pinch.server.storage.checkpoint import CheckpointFile


class RevocationEndpoints:
    def __init__(self, verifier: TokenVerifier, checkpoints: CheckpointFile) -> None:
        self._verifier = verifier
        self._checkpoints = checkpoints

    def get_routes(self) -> list[web.RouteDef]:
        return [
            *require_role("admin", web.post("/v1/revocations", self._add_revocations)),
            *require_role("node", web.get("/v1/revocations", self._get_revocations), permits_cache=True),
        ]

    async def _add_revocations(self, request: web.Request) -> web.Response:
        self._verifier.add_revocations(await read_message(request, Revocations, MAX_REVOCATIONS_BYTES))
        await self._checkpoints.save_changes()
        return create_response()

    async def _get_revocations(self, request: web.Request) -> web.Response:
        return create_response(
            RevocationUpdate("", self._verifier.revocations, has_lease=self._verifier.has_lease())
        )
