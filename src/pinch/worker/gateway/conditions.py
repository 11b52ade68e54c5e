"""Conditional and range requests, as RFC 9110 specifies them in sections 13 and 14."""

import functools
import re
from email.utils import formatdate
from http import HTTPStatus
from typing import NamedTuple

from aiohttp.web import BaseRequest

from pinch.model.manifest import File

format_date = functools.lru_cache(64)(functools.partial(formatdate, usegmt=True))


class Validators(NamedTuple):
    etag: str
    modified_at: int  # Unix time.

    def create_headers(self) -> dict[str, str]:
        return {"ETag": self.etag, "Last-Modified": format_date(self.modified_at)}

    def matches_etags(self, header: str, is_weak: bool) -> bool:
        """S3 also accepts an ETag without its quotes."""
        etags = {item.strip().removeprefix("W/" if is_weak else "") for item in header.split(",")}
        return not etags.isdisjoint(("*", self.etag, self.etag.strip('"')))


def create_validators(manifest_digest: str, file: File) -> Validators:
    """S3's clients take an ETag without a hyphen for the content's MD5."""
    return Validators(f'"{manifest_digest[:32]}-{file.ordinal}"', file.entry.mtime_ns // 10**9)


def evaluate_preconditions(request: BaseRequest, validators: Validators) -> HTTPStatus:
    if (header := ",".join(request.headers.getall("If-Match", ()))) != "":
        if not validators.matches_etags(header, is_weak=False):
            return HTTPStatus.PRECONDITION_FAILED
    elif (date := request.if_unmodified_since) and validators.modified_at > date.timestamp():
        return HTTPStatus.PRECONDITION_FAILED
    if (header := ",".join(request.headers.getall("If-None-Match", ()))) != "":
        if validators.matches_etags(header, is_weak=True):
            return HTTPStatus.NOT_MODIFIED
    elif (date := request.if_modified_since) and validators.modified_at <= date.timestamp():
        return HTTPStatus.NOT_MODIFIED
    return HTTPStatus.OK


def has_closed_range(request: BaseRequest) -> bool:
    """Without one, a client may need only the headers or a prefix."""
    return not request.headers.get("Range", "-").endswith("-")


def select_range(request: BaseRequest, validators: Validators, size: int) -> range | None:
    """Return None for the whole file, and an empty range if the Range header is invalid or unsatisfiable.

    Several ranges select the whole file, as in S3.
    """
    unit, _, ranges = request.headers.get("Range", "").partition("=")
    if unit.lower() != "bytes" or "," in ranges:
        return None
    if request.headers.get("If-Range", validators.etag) not in validators.create_headers().values():
        return None
    if not (match := re.fullmatch(r"([0-9]{0,99})-([0-9]{0,99})", ranges.strip())):
        return range(0)
    first, last = match.groups()
    if first:
        return range(int(first), min(int(last) + 1, size) if last else size)
    suffix_bytes = int(last or 0)
    return None if suffix_bytes and not size else range(max(size - suffix_bytes, 0), size)
