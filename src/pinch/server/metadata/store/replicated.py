"""One replica of the three-member etcd store."""

import asyncio
import contextlib
import logging
from collections.abc import Iterator, Sequence

import msgspec
from aiohttp import web

from pinch.common.errors import PinchError, UnavailableError
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.handover import hand_over_to_peer
from pinch.server.metadata.store.interface import (
    Cursor,
    KeyValueStore,
    Record,
    StoreState,
    Transaction,
    get_key_range,
)
from pinch.server.metadata.store.peers import PEER_PATH, PeerClient, PeerRequest, PeerResponse
from pinch.server.metadata.store.process import find_etcd
from pinch.server.metadata.store.records import CorruptRecordError, RecordClient
from pinch.server.metadata.store.settings import JoinHook, MemberSettings, PeerCaller
from pinch.server.metadata.store.supervisor import MemberSupervisor

_REQUEST_DECODER: msgspec.json.Decoder[PeerRequest] = msgspec.json.Decoder(PeerRequest)

logger = logging.getLogger(__name__)


class EtcdStore(KeyValueStore):
    """Supervises the local etcd member and sends every operation through it.

    Mount get_routes() and call start(), in either order; then wait for the phase `serving`.

    Pass bootstrap=True on a cluster's first start, to any or all members. It permits starting a cluster
    although two or three members have no data, and has no effect otherwise. Without it they wait, since
    their disks may only be unmounted.
    """

    def __init__(
        self,
        settings: MemberSettings,
        call_peer: PeerCaller,
        before_join: JoinHook | None = None,
        bootstrap: bool = False,
    ) -> None:
        self._settings = settings
        self._directory = MemberDirectory(settings.data_directory, settings.cluster_id)
        self._peers = PeerClient(settings, call_peer)
        self._before_join = before_join
        self._bootstrap = bootstrap
        self._supervisor: MemberSupervisor | None = None
        self._task: asyncio.Task[None] | None = None

    async def start(self) -> None:
        find_etcd()
        try:
            await self._directory.open()
        except PinchError:
            await self._directory.close()
            raise
        self._supervisor = MemberSupervisor(
            self._settings, self._directory, self._peers, self._before_join, self._bootstrap
        )
        self._task = asyncio.create_task(self._supervisor.run())

    async def prepare_stop(self) -> None:
        if self._supervisor is None or self._task is None or self._supervisor.state.phase != "serving":
            return
        try:
            await hand_over_to_peer(
                self._settings, self._supervisor, self._directory, self._peers, self._task
            )
        except (PinchError, OSError) as error:
            logger.info("the next start needs all three replicas: %s", error)

    async def stop(self) -> None:
        supervisor, self._supervisor = self._supervisor, None
        if supervisor is None or self._task is None:
            return
        self._task.cancel()
        await asyncio.wait([self._task])
        await self._peers.close()
        await supervisor.close()
        await self._directory.close()

    def get_state(self) -> StoreState:
        return self._supervisor.state if self._supervisor else StoreState("stopped")

    def get_routes(self) -> list[web.RouteDef]:
        return [web.post(PEER_PATH, self._handle_peer_request)]

    async def get(self, key: str) -> Record | None:
        with self._use_records() as records:
            return await records.read_key(key) if key else None

    async def get_range(self, prefix: str, first_key: str = "") -> list[Record]:
        with self._use_records() as records:
            return await records.read_range(*get_key_range(prefix, first_key))

    async def read_snapshot_page(self, cursor: Cursor) -> tuple[list[Record], Cursor | None]:
        with self._use_records() as records:
            return await records.read_snapshot_page(cursor)

    async def _apply_transaction(self, transactions: Sequence[Transaction]) -> list[bool]:
        with self._use_records() as records:
            if len(transactions) == 1:
                return [await records.apply_transaction(*transactions[0])]
            return await records.apply_batch(transactions)

    @contextlib.contextmanager
    def _use_records(self) -> Iterator[RecordClient]:
        supervisor = self._get_supervisor()
        try:
            yield supervisor.records
        except CorruptRecordError as error:
            supervisor.corruption = error
            raise

    def _get_supervisor(self) -> MemberSupervisor:
        if self._supervisor is None:
            raise UnavailableError(f"metadata replica {self._settings.name} is stopped")
        return self._supervisor

    async def _handle_peer_request(self, http_request: web.Request) -> web.Response:
        try:
            request = _REQUEST_DECODER.decode(await http_request.read())
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise web.HTTPBadRequest(text=f"malformed peer request: {error}") from error
        try:
            result = await self._get_supervisor().handle_request(request)
            response = PeerResponse(msgspec.Raw(msgspec.json.encode(result)))
        except PinchError as error:
            response = PeerResponse(error=str(error))
        return web.Response(body=msgspec.json.encode(response), content_type="application/json")
