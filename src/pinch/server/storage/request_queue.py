"""Parses the pipelined chunk requests of one connection."""

import asyncio
import itertools
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

import msgspec

from pinch.model.chunk_request import OFFER_HEADER, Offer, RangeRequest
from pinch.model.chunk_serving import parse_request_line
from pinch.model.digest import Buffer

MAX_HEAD_BYTES = 16 << 10
LOOKAHEAD_BLOCKS = 64  # A cache holds this much for each connection.

_SIMPLE_HEADERS = {"accept", "accept-encoding", "authorization", "host", "user-agent", OFFER_HEADER}

Response = tuple[int, list[Buffer]]  # The status, and the parts of the body.


@dataclass(slots=True)
class QueuedRequest:
    request: RangeRequest
    authorization: str
    offer: Offer | None
    is_previewed: bool = False
    cache_response: "asyncio.Task[Response] | None" = None

    @property
    def token(self) -> str:
        return self.authorization.partition(" ")[2]


class RequestQueue:
    def __init__(self) -> None:
        self.unparsed = bytearray()
        self.needs_fallback = False  # `unparsed` starts with something other than a canonical chunk GET.
        self._entries: deque[QueuedRequest] = deque()

    def pop_request(self) -> QueuedRequest | None:
        return self._entries.popleft() if self._entries or self._parse_request() else None

    def preview_requests(self) -> Iterator[QueuedRequest]:
        """Yield each request once, when it is within LOOKAHEAD_BLOCKS of the front."""
        block_count = 0
        for index in itertools.count():
            if block_count >= LOOKAHEAD_BLOCKS or (index == len(self._entries) and not self._parse_request()):
                return
            entry = self._entries[index]
            block_count += max(entry.request.block_count, 1)
            if not entry.is_previewed:
                entry.is_previewed = True
                yield entry

    def _parse_request(self) -> bool:
        data = self.unparsed
        end = data.find(b"\r\n\r\n", 0, MAX_HEAD_BYTES)
        if end < 0 and len(data) < MAX_HEAD_BYTES:
            return False
        request, headers_offset = parse_request_line(data) or (None, end)
        headers = headers_offset < end and _parse_headers(bytes(data[headers_offset:end]))
        if not (request and headers):
            self.needs_fallback = True
            return False
        del data[: end + 4]
        self._entries.append(QueuedRequest(request, *headers))
        return True


@lru_cache(maxsize=4096)
def _parse_headers(header_lines: bytes) -> tuple[str, Offer | None] | None:
    """Return the Authorization value and the offer, or None if the request needs aiohttp."""
    headers = {}
    for line in header_lines.decode("latin-1").split("\r\n"):
        name, _, value = line.partition(":")
        headers[name.lower()] = value.strip()
    if headers.get("content-length") == "0":
        del headers["content-length"]
    if "authorization" not in headers or not headers.keys() <= _SIMPLE_HEADERS:
        return None
    try:
        return headers["authorization"], msgspec.json.decode(
            headers.get(OFFER_HEADER, "null"), type=Offer | None
        )
    except msgspec.DecodeError:
        return None
