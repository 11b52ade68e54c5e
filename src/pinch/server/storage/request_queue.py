"""Parses the pipelined chunk requests of one connection, and lets demand overtake prefetch."""

import asyncio
import itertools
from bisect import bisect_left
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import msgspec

from pinch.model.chunk_request import OFFER_HEADER, Offer, RangeRequest
from pinch.model.chunk_serving import parse_request_line
from pinch.model.digest import Buffer

MAX_HEAD_BYTES = 16 << 10
MAX_ENTRY_COUNT = 256
LOOKAHEAD_BLOCKS = 64  # A cache holds this much demand, and as much prefetch, for each connection.
MAX_OVERTAKE_COUNT = 32  # Then the oldest prefetch request is answered.

_SIMPLE_HEADERS = {"accept", "accept-encoding", "authorization", "host", "user-agent", OFFER_HEADER}

Response = tuple[int, list[Buffer]]  # The status, and the parts of the body.


@dataclass(slots=True)
class QueuedRequest:
    request: RangeRequest
    authorization: str
    offer: Offer | None
    sequence_number: int = 0
    is_previewed: bool = False
    is_admitted: bool = False
    pending: "asyncio.Future[Any] | None" = None  # A disk read, or a cache's Response.

    @property
    def token(self) -> str:
        return self.authorization.partition(" ")[2]


class RequestQueue:
    def __init__(self) -> None:
        self.unparsed = bytearray()
        self.needs_fallback = False  # `unparsed` starts with something other than a canonical chunk GET.
        self.demand_entries: deque[QueuedRequest] = deque()
        self._prefetch_entries: deque[QueuedRequest] = deque()
        self._sequence_numbers = itertools.count()
        self._overtake_count = 0

    def __len__(self) -> int:
        return len(self.demand_entries) + len(self._prefetch_entries)

    def parse_requests(self) -> None:
        while self.unparsed and len(self) < MAX_ENTRY_COUNT and self._parse_request():
            pass

    def select_request(self) -> QueuedRequest | None:
        """Return the request to answer next. It stays queued until the head of its response is sent."""
        prefers_demand = self.demand_entries and self._overtake_count < MAX_OVERTAKE_COUNT
        entries = self.demand_entries if prefers_demand else self._prefetch_entries
        return entries[0] if entries else None

    def count_skipped(self, entry: QueuedRequest) -> int:
        """Count the earlier requests that the selected one overtakes. Later arrivals do not change this."""
        return bisect_left(
            self._prefetch_entries, entry.sequence_number, key=lambda other: other.sequence_number
        )

    def remove_request(self, entry: QueuedRequest) -> None:
        (self._prefetch_entries if entry.request.is_prefetch else self.demand_entries).popleft()
        self._overtake_count = self._overtake_count + 1 if self.count_skipped(entry) else 0

    def preview_requests(self) -> Iterator[QueuedRequest]:
        """Yield each request once, when it is within LOOKAHEAD_BLOCKS of the front of its class."""
        for entries in self.demand_entries, self._prefetch_entries:
            block_count = 0
            for entry in entries:
                if block_count >= LOOKAHEAD_BLOCKS:
                    break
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
        entries = self._prefetch_entries if request.is_prefetch else self.demand_entries
        entries.append(QueuedRequest(request, *headers, next(self._sequence_numbers)))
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
