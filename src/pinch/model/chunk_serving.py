"""The server's side of a request for blocks. A worker imports this only once it serves its peers."""

import hmac
import re
from functools import lru_cache
from http import HTTPStatus

from pinch.model.chunk_request import TICKET_LIFETIME_SECONDS, Offer, RangeRequest

_REQUEST_LINE = re.compile(
    rb"GET /v1/chunks/([0-9a-f]{32})/([0-9a-f]{64})\?first=(\d{1,2})&count=(\d{1,2})&epoch=(\d{1,18})"
    rb"(&prefetch=1)?(?:&share=(\d)&hold=(\d{1,6}))?(?:&replica=(\d{1,2}))?"
    rb"(?:&size=(\d{1,7}))? HTTP/1\.1\r\n"
)


def parse_request_line(data: bytes | bytearray) -> tuple[RangeRequest, int] | None:
    """Return the request at the start of `data` and the offset of its headers, if it is in canonical form."""
    if not (match := _REQUEST_LINE.match(data)):
        return None
    dataset_id, digest_hex, first, count, epoch, prefetch, sharing, hold, replica, size = match.groups(b"")
    request = RangeRequest(
        dataset_id.decode(),
        digest_hex.decode(),
        int(first),
        int(count),
        int(epoch),
        bool(prefetch),
        int(sharing or 0),
        int(hold or 0),
        int(replica) if replica else None,
        int(size or 0),
    )
    return request, match.end()


@lru_cache(maxsize=256)
def format_response_head(status: int, length: int, skip_count: int = 0, load_percent: int = 0) -> bytes:
    """The response overtakes skip_count earlier requests of its connection, all of which are prefetch."""
    headers = f"Pinch-Skip: {skip_count}\r\n" if skip_count else ""
    headers += f"Pinch-Load: {load_percent}\r\n" if load_percent else ""
    phrase = HTTPStatus(status).phrase
    return f"HTTP/1.1 {status} {phrase}\r\nContent-Length: {length}\r\n{headers}\r\n".encode()


def is_ticket_valid(offer: Offer, ticket: bytes, request: RangeRequest, now: float) -> bool:
    suffix = ticket.partition(b"_")[2]
    return (
        suffix.isdigit()
        and len(suffix) < 19
        and hmac.compare_digest(ticket, offer.create_ticket(request, int(suffix)).encode())
        and abs(now - int(suffix)) <= TICKET_LIFETIME_SECONDS
    )
