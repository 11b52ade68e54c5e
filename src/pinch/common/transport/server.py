"""The aiohttp server that every node runs: authentication, error responses and request limits."""

import asyncio
import errno
import logging
import time
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from pinch.common.errors import PinchError, ProtocolMismatchError, UnavailableError, UsageError
from pinch.common.transport.client import decode_message
from pinch.common.transport.metrics import METRICS_PATH, NodeMetrics
from pinch.common.transport.protocol_version import BEARER_SCHEME, SCHEME
from pinch.common.transport.status import DiskFullError, ForbiddenError, get_error_status
from pinch.common.transport.tokens import Claims, TokenVerifier
from pinch.model.messages import Role
from pinch.model.names import NAME_PATTERN

DATASET_ID = "{dataset_id:[0-9a-f]{32}}"
RUN_ID = "{run_id:[0-9a-f]{32}}"
NAME = f"{{name:{NAME_PATTERN}}}"
DEFAULT_MAX_BODY_BYTES = 64 << 10
MAX_BUFFERED_BODY_BYTES = 256 << 20
MAX_ACTIVE_REQUEST_COUNT = 4096
BODY_TIMEOUT_SECONDS = 120


T = TypeVar("T")
ProtocolFactory = Callable[[], asyncio.Protocol]


def _is_node_error(record: logging.LogRecord) -> bool:
    """Return False for aiohttp's reports of a client's malformed request or disconnect.

    The former may quote a token. The latter also arise outside any handler, while aiohttp discards an unread
    body, and a read that begins after the disconnect raises a plain RuntimeError.
    """
    error = record.exc_info[1] if record.exc_info else None
    is_closed = type(error) is RuntimeError and str(error) == "Connection closed."
    return not (is_closed or isinstance(error, HttpProcessingError | ConnectionError))


logger = logging.getLogger(__name__)
logger.addFilter(_is_node_error)


def get_claims(request: web.Request) -> Claims:
    authorization = request.headers.get("Authorization", "")
    if request.path == METRICS_PATH:  # Prometheus scrapes every release alike.
        authorization = authorization.replace(f"{BEARER_SCHEME} ", f"{SCHEME} ", 1)
    return request.app[_VERIFIER].verify_header(authorization)


def is_token_valid(request: web.Request, claims: Claims) -> bool:
    """Return whether the node that serves `request` would still accept a token with `claims`."""
    verifier = request.app[_VERIFIER]
    is_expired = claims.expires_at is not None and claims.expires_at < verifier.clock.get_time()
    return not (is_expired or claims.is_revoked(verifier.revocations))


def require_role(role: Role, *routes: web.RouteDef, permits_cache: bool = False) -> list[web.RouteDef]:
    def wrap_route(route: web.RouteDef) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            get_claims(request).require_role(role, permits_cache)
            return await route.handler(request)

        return web.route(route.method, route.path, handle_request)

    return list(map(wrap_route, routes))


def get_integer_parameter(request: web.Request, name: str, default: int | None = None) -> int:
    text = request.query.get(name, str(default))
    if not (text.isascii() and text.isdigit() and len(text) <= 18):
        raise UsageError(f"the query parameter {name!r} must be a non-negative integer")
    return int(text)


async def read_message(
    request: web.Request, message_type: type[T], max_bytes: int = DEFAULT_MAX_BODY_BYTES
) -> T:
    """Decode the body. Call this after authorizing, so that a refused request is never buffered."""
    size = request.content_length
    if size is None or size > max_bytes:
        raise UsageError(f"the request needs a Content-Length of at most {max_bytes}; got {size}")
    request.app[_LOAD].reserve_body(request, size)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            body = await request.content.read()
    except (TimeoutError, ConnectionError, web.RequestPayloadError):
        raise UnavailableError("the request's body did not arrive") from None
    return decode_message(body, message_type)


def create_response(message: Any = None) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(message), content_type="application/msgpack")


def convert_disk_error(node_name: str, error: OSError) -> PinchError:
    if error.errno in (errno.ENOSPC, errno.EDQUOT):
        return DiskFullError(f"the disk of {node_name} is full: free space on it, or add a node")
    return UnavailableError(f"{node_name}: {error}")


class _Load:
    """Bounds the requests in progress and the memory of their bodies."""

    def __init__(self) -> None:
        self.request_count = 0
        self._body_sizes: dict[int, int] = {}
        self._buffered_bytes = 0

    def reserve_body(self, request: web.Request, size: int) -> None:
        # Small bodies are bounded by MAX_ACTIVE_REQUEST_COUNT, so uploads cannot crowd them out.
        if size > DEFAULT_MAX_BODY_BYTES:
            if self._buffered_bytes + size > MAX_BUFFERED_BODY_BYTES:
                raise UnavailableError("the node is busy: too many uploads are in progress")
            self._body_sizes[id(request)] = size
            self._buffered_bytes += size

    def release_body(self, request: web.Request) -> None:
        self._buffered_bytes -= self._body_sizes.pop(id(request), 0)


_VERIFIER = web.AppKey("verifier", TokenVerifier)
_LOAD = web.AppKey("load", _Load)


def create_application(node_name: str, verifier: TokenVerifier, metrics: NodeMetrics) -> web.Application:
    load = _Load()

    @web.middleware
    async def measure_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        started_at = time.monotonic()
        status = 500
        try:
            response = await handler(request)
            status = response.status
            return response
        except web.HTTPException as error:
            status = error.status
            raise
        finally:
            metrics.record_request(request, status, time.monotonic() - started_at)

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        load.request_count += 1
        try:
            if get_claims(request).role == "metrics" and request.path != METRICS_PATH:
                raise ForbiddenError(f"a token with the role 'metrics' grants only {METRICS_PATH}")
            if load.request_count > MAX_ACTIVE_REQUEST_COUNT:
                raise UnavailableError(f"{node_name} is busy: too many requests are in progress")
            try:
                return await handler(request)
            except ProtocolMismatchError as error:  # With another node. It is not the client's mismatch.
                raise UnavailableError(str(error)) from error
            except OSError as error:
                raise convert_disk_error(node_name, error) from error
        except PinchError as error:
            return web.Response(status=get_error_status(error), body=str(error).encode(errors="replace"))
        finally:
            load.request_count -= 1
            load.release_body(request)

    application = web.Application(middlewares=[measure_request, handle_request])
    application.add_routes(require_role("metrics", web.get(METRICS_PATH, metrics.get_metrics)))
    application[_VERIFIER] = verifier
    application[_LOAD] = load
    return application
