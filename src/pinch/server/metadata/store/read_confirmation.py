"""Confirms each page of a read on a second member, since no checksum covers a revision or a missing record.

The peer reads its latest copy, not the reader's revision: a damaged member that has missed a write has a
revision too low. The peer needs no barrier for that. A write is acknowledged only once two members have the
same outcome (see `confirmation`), so both peers have applied any such write that this member has missed.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.server.metadata.store.gateway import LONG_TIMEOUT_SECONDS, EtcdGateway, Header
from pinch.server.metadata.store.peers import HashPage, PageDigest, PeerClient
from pinch.server.metadata.store.records import (
    CorruptRecordError,
    RecordClient,
    RecordPage,
    request_page,
    verify_page,
)
from pinch.server.metadata.store.settings import MemberSettings

HEDGE_DELAY_SECONDS = 0.1  # After which the other peer is asked too.
RETRY_SECONDS = 0.05


def hash_page(page: RecordPage) -> bytes:
    """The following pages are read at this one's revision, so that counts too if there are any."""
    content = (page.kvs, page.more and page.header.revision)
    return hashlib.sha256(msgspec.msgpack.encode(content)).digest()


class ReadConfirmer:
    def __init__(
        self,
        settings: MemberSettings,
        peers: PeerClient,
        gateway: EtcdGateway,
        report_corruption: Callable[[str, CorruptRecordError], None],
    ) -> None:
        """report_corruption gets the incarnation in which both peers have contradicted this member."""
        self._peer_names = list(settings.peer_names)  # The one that last confirmed a page is first.
        self._peers = peers
        self._gateway = gateway
        self._unconfirmed_records = RecordClient(gateway, settings.name, str)
        self._report_corruption = report_corruption

    async def confirm_page(
        self,
        incarnation: str,
        request: dict[str, Any],
        min_revision: int,
        read_page: Callable[[], Awaitable[RecordPage]],
    ) -> RecordPage:
        """Return a page for etcd's `request` that a peer has too, as of min_revision or later.

        read_page reads this member's copy, while the peer reads its own.
        """
        query = HashPage(
            request["key"],
            request["range_end"],
            request["limit"],
            request.get("revision", 0),
            min_revision,
            request.get("other_keys", []),
        )
        unasked_names = list(self._peer_names)
        tasks: dict[asyncio.Task[PageDigest], str] = {}
        other_digests: list[bytes] = []

        def ask_next_peer() -> None:
            if unasked_names:
                name = unasked_names.pop(0)
                tasks[asyncio.create_task(self._fetch_digest(name, query, ask_next_peer))] = name

        try:
            ask_next_peer()
            page = await read_page()
            digest = hash_page(page)
            while tasks:
                timeout_seconds = HEDGE_DELAY_SECONDS if unasked_names else None
                done, _ = await asyncio.wait(tasks, timeout=timeout_seconds, return_when="FIRST_COMPLETED")
                for task in done:
                    name, other = tasks.pop(task), task.result()
                    confirmed = (
                        page if other.digest == digest else await self._reread_page(query, page, other)
                    )
                    if confirmed is not None:
                        self._peer_names.sort(key=name.__ne__)
                        return confirmed
                    other_digests.append(other.digest)
                ask_next_peer()
        finally:
            for task in tasks:
                task.cancel()
        message = (
            f"no peer has this replica's records from {query.start!r} at revision {page.header.revision}"
        )
        if len(set(other_digests)) == 1:
            self._report_corruption(incarnation, CorruptRecordError(message))
        raise UnavailableError(message)

    async def handle_request(self, query: HashPage) -> PageDigest:
        page = await self._read_page(query)
        return PageDigest(page.header.revision, hash_page(page)) if page else PageDigest(0, b"")

    async def _reread_page(self, query: HashPage, page: RecordPage, other: PageDigest) -> RecordPage | None:
        """Return this member's page at the peer's revision, if only a concurrent write made them differ."""
        verify_page(page)
        if other.revision < query.min_revision or other.revision == page.header.revision:
            return None
        same_revision_page = await self._read_page(msgspec.structs.replace(query, revision=other.revision))
        is_equal = same_revision_page is not None and hash_page(same_revision_page) == other.digest
        return same_revision_page if is_equal else None

    async def _read_page(self, query: HashPage) -> RecordPage | None:
        """Return None if this member has applied the log, but lacks the query's revision."""
        request = {
            "key": query.start,
            "range_end": query.end,
            "limit": query.limit,
            "revision": query.revision,
            "serializable": True,
            "other_keys": query.other_keys,
        }
        call = partial(self._gateway.call, timeout_seconds=LONG_TIMEOUT_SECONDS)
        for is_current in (False, True):
            if is_current:
                await self._unconfirmed_records.commit_barrier()
            try:
                page = await request_page(call, request)
            except UnavailableError as error:
                if "future revision" not in str(error):
                    raise
                continue
            page.header = Header(revision=query.revision or page.header.revision)
            if page.header.revision >= query.min_revision:
                return page
        return None

    async def _fetch_digest(self, name: str, query: HashPage, on_failure: Callable[[], None]) -> PageDigest:
        while True:
            with contextlib.suppress(PinchError):
                return await self._peers.send_request(name, query, PageDigest)
            on_failure()
            await asyncio.sleep(RETRY_SECONDS)
