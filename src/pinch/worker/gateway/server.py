"""Answers the requests for /SECRET/NAME@NUMBER/PATH, and those of S3 for /BUCKET/KEY."""

import asyncio
import contextlib
import hmac
import html
import os
import resource
import socket
import ssl
import sys
from collections.abc import AsyncIterator, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from http import HTTPStatus
from urllib.parse import parse_qsl, unquote_to_bytes

from aiohttp import web

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.allocator import retain_large_buffers
from pinch.common.system.notices import print_notice
from pinch.model.manifest import MAX_PATH_BYTES, File
from pinch.model.names import decode_key, encode_key
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.gateway import s3
from pinch.worker.gateway.abandonment import AbandonmentTracker
from pinch.worker.gateway.conditions import (
    create_validators,
    evaluate_preconditions,
    has_closed_range,
    select_range,
)
from pinch.worker.gateway.connections import find_client_uid, reset_connection
from pinch.worker.gateway.endpoint import REGION, Endpoint
from pinch.worker.gateway.exchange import MIN_PIECE_BYTES, PIECE_BYTES, Exchange, FileResponse
from pinch.worker.gateway.index import AmbiguousLinkError, create_index, is_link_decoder
from pinch.worker.gateway.listing import find_marker, find_target
from pinch.worker.gateway.s3 import RequestError

THREAD_COUNT = 64  # Each waits for one miss.
KEEPALIVE_SECONDS = 7 * 86400  # The close of an idle connection can cross a request, which then fails.
# A client may ask for a whole file only to learn its size, as remfile does.
MAX_OPEN_ENDED_HINT_BYTES = 16 << 20
CACHED_PATH_COUNT = CACHED_CONNECTION_COUNT = 64
METHODS = ("GET", "HEAD", "OPTIONS")


class Server(web.Server):
    on_connection_lost: Callable[[web.RequestHandler], None]

    def connection_made(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        """A response waits as soon as its client's buffer is full, so little else is held for it."""
        transport.get_extra_info("socket").setsockopt(
            socket.SOL_TCP, socket.TCP_NOTSENT_LOWAT, MIN_PIECE_BYTES
        )
        transport.set_write_buffer_limits(high=1, low=0)
        super().connection_made(handler, transport)

    def connection_lost(self, handler: web.RequestHandler, exc: BaseException | None = None) -> None:
        self.on_connection_lost(handler)
        super().connection_lost(handler, exc)


class Gateway:
    """A subclass decides what a failed read does, and may record refusals and abandoned requests."""

    def __init__(self, reader: VersionReader, endpoint: Endpoint, cors_origins: Collection[str] = ()) -> None:
        self._reader = reader
        self._endpoint = endpoint
        self._cors_origins = cors_origins
        self._find_target = lru_cache(CACHED_PATH_COUNT)(partial(find_target, reader.manifest))
        self._find_client_uid = lru_cache(CACHED_CONNECTION_COUNT)(find_client_uid)
        self._tracker = AbandonmentTracker(self._handle_abandonment)

    def _handle_read_failure(self, client: AgentClient, error: PinchError) -> None:
        """Called in a thread. Raise, or return once the read may be repeated."""
        raise error

    def _record_failure(self, error: PinchError) -> None:
        """Called before a client gets an error that it may take for absent data."""
        print_notice(str(error))

    def _check_client(self, exchange: Exchange, has_secret: bool, bucket: str) -> None:
        if not has_secret:
            raise RequestError(HTTPStatus.FORBIDDEN, "AccessDenied", "the request lacks the gateway's secret")

    def _is_owner(self, exchange: Exchange) -> bool:
        return self._find_client_uid(exchange.request.transport) in (None, 0, os.geteuid())

    def _handle_abandonment(self, exchange: Exchange) -> None:
        """Called as soon as a client has left `exchange` without its data. A retry may follow."""

    def _describe_request(self, exchange: Exchange) -> str:
        path = exchange.request.path.replace(f"/{self._endpoint.secret}/", "/")
        return f"`{exchange.request.method} {path}`"

    def _describe_abandonment(self, exchange: Exchange) -> str:
        return (
            f"a client has abandoned {self._describe_request(exchange)} while that waited for "
            f"{exchange.awaited_data} in {self._endpoint.label}. It may have taken the data for absent: "
            "raise its timeout"
        )

    def _find_timeout(self) -> str | None:
        """Call this last. Return why a client may have taken data for absent after its own timeout."""
        if exchange := self._tracker.find_abandoned_exchange():
            return self._describe_abandonment(exchange)
        if self._tracker.has_unsent_request:
            return (
                f"a client of a Zarr 2 array in {self._endpoint.label} has closed a connection before its "
                "request, as after a suspension. It may have taken a chunk for absent: raise its timeout"
            )
        return None

    @contextlib.asynccontextmanager
    async def serve_requests(
        self, listener: socket.socket, tls_context: ssl.SSLContext | None = None
    ) -> AsyncIterator[None]:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        retain_large_buffers(8 * PIECE_BYTES)
        sys.setrecursionlimit(2 * MAX_PATH_BYTES)  # For a listing of the deepest tree.
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        server = Server(
            self._handle_request,
            access_log=None,
            keepalive_timeout=KEEPALIVE_SECONDS,
            max_line_size=12 * MAX_PATH_BYTES,
        )
        server.on_connection_lost = self._tracker.end_connection
        await loop.create_server(server, sock=listener, ssl=tls_context, backlog=socket.SOMAXCONN)
        try:
            yield
        finally:
            for connection in server.connections:
                reset_connection(connection.transport)

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        exchange = Exchange(request, self._reader, self._handle_read_failure)
        exchange.common_headers = self._create_cors_headers(request)
        with exchange, contextlib.suppress(ConnectionError):
            try:
                await self._route_request(exchange)
            except ConnectionError:
                raise
            except RequestError as error:
                await send_error(exchange, error)
            except Exception as error:
                if not isinstance(error, PinchError):
                    error = UnavailableError(f"the gateway could not answer a request: {error!r}")
                self._record_failure(error)
                status = HTTPStatus.SERVICE_UNAVAILABLE
                await send_error(exchange, RequestError(status, "DataUnavailable", str(error)))
            assert exchange.response is not None
            return exchange.response
        reset_connection(request.transport)
        return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE)  # It cannot be sent.

    def _create_cors_headers(self, request: web.BaseRequest) -> dict[str, str]:
        origin = request.headers.get("Origin")
        if not origin or not (origin in self._cors_origins or "*" in self._cors_origins):
            return {"Vary": "Origin"} if self._cors_origins else {}
        return {
            "Vary": "Origin",
            "Access-Control-Allow-Origin": origin,
            "Access-Control-Allow-Methods": ", ".join(METHODS),
            "Access-Control-Allow-Headers": request.headers.get("Access-Control-Request-Headers", "Range"),
            "Access-Control-Allow-Private-Network": "true",
            "Access-Control-Expose-Headers": "Accept-Ranges, Content-Length, Content-Range, ETag",
            "Access-Control-Max-Age": "7200",
        }

    def _is_secret(self, text: str) -> bool:
        return hmac.compare_digest(encode_key(text), self._endpoint.secret.encode())

    async def _route_request(self, exchange: Exchange) -> None:
        request, endpoint = exchange.request, self._endpoint
        allow_header = {"Allow": ", ".join(METHODS)}
        if request.method == "OPTIONS":  # A browser's preflight request has no credentials.
            return await exchange.send_response(
                web.Response(status=HTTPStatus.NO_CONTENT, headers=allow_header)
            )
        raw_path, _, query_text = request.raw_path.partition("?")
        query = dict(parse_qsl(query_text, keep_blank_values=True, errors="surrogateescape"))
        root, _, path = decode_key(unquote_to_bytes(encode_key(raw_path)))[1:].partition("/")
        if is_http := self._is_secret(root):
            root, _, path = path.partition("/")
        authorization = request.headers.get("Authorization", "")
        has_secret = is_http or self._is_secret(s3.find_access_key(authorization, query))
        self._check_client(exchange, has_secret, root)
        self._tracker.add_exchange(exchange)
        expected_root = endpoint.label if is_http else endpoint.bucket
        # A client may convert a bucket to lowercase, like a host name.
        if root != expected_root and (is_http or root != expected_root.lower()):
            message = f"a client has asked the gateway for {root!r}, but it serves only {expected_root}"
            if root:
                self._record_failure(UnavailableError(message))
            raise RequestError(HTTPStatus.FORBIDDEN, "AccessDenied", message)
        if request.method not in METHODS:
            status = HTTPStatus.METHOD_NOT_ALLOWED
            raise RequestError(status, "MethodNotAllowed", f"{endpoint.label} is read-only", allow_header)
        if not is_http:
            s3.check_parameters(query, is_listing=not path)
            if not path:
                return await self._send_bucket(exchange, query)
            if path.startswith("/"):
                message = (
                    f"the gateway has refused the key {path!r}, since s3fs would list its directory under "
                    "other keys: remove the second slash after the bucket's name"
                )
                self._record_failure(UnavailableError(message))
                raise RequestError(HTTPStatus.FORBIDDEN, "AccessDenied", message)
            if marker := await exchange.query_manifest(
                partial(find_marker, self._reader.manifest, encode_key(path))
            ):
                return await self._send_file(exchange, marker, has_ranges=False)
        file = await exchange.query_manifest(partial(self._find_target, encode_key(path)))
        if file is None or (file.is_directory and not is_http):
            raise RequestError(HTTPStatus.NOT_FOUND, "NoSuchKey", f"{endpoint.label} has no file {path!r}")
        if not file.is_directory:
            await self._send_file(exchange, file, has_ranges=request.method == "GET" or not is_http)
        elif raw_path.endswith("/"):
            await self._send_index(exchange, file)
        else:
            headers = {"Location": f"{raw_path}/"}
            await exchange.send_response(web.Response(status=HTTPStatus.MOVED_PERMANENTLY, headers=headers))

    async def _send_bucket(self, exchange: Exchange, query: dict[str, str]) -> None:
        response = web.Response(headers={"x-amz-bucket-region": REGION}, content_type="application/xml")
        if exchange.request.method == "GET":
            arguments = self._reader, self._endpoint.bucket, query
            response.body = await exchange.call_in_thread(partial(s3.create_bucket_document, *arguments))
        await exchange.send_response(response)

    async def _send_index(self, exchange: Exchange, directory: File) -> None:
        """A refusal is a truncated body, since fsspec's `exists` takes an error status for an absent path."""
        response = web.Response(content_type="text/html", charset="utf-8")
        encodes_links = exchange.request.method == "HEAD" or is_link_decoder(exchange.request)
        try:
            arguments = self._reader.manifest, directory, encodes_links
            response.body = await exchange.call_in_thread(partial(create_index, *arguments))
        except AmbiguousLinkError as error:
            self._record_failure(UnavailableError(str(error)))
            response.body = body = html.escape(str(error)).encode()
            response.headers["Content-Length"] = str(len(body) + 1)
            response.force_close()
        await exchange.send_response(response)

    async def _send_file(self, exchange: Exchange, file: File, has_ranges: bool) -> None:
        request, size = exchange.request, file.entry.size
        self._tracker.classify_file(exchange)
        validators = create_validators(self._reader.manifest_digest, file)
        status, headers = evaluate_preconditions(request, validators), validators.create_headers()
        if status == HTTPStatus.PRECONDITION_FAILED:
            raise RequestError(status, "PreconditionFailed", "If-Match or If-Unmodified-Since is false")
        if status == HTTPStatus.NOT_MODIFIED:
            return await exchange.send_response(web.Response(status=status, headers=headers))
        offsets = select_range(request, validators, size) if has_ranges else None
        is_open_ended = offsets is None or not has_closed_range(request)
        if offsets is None:
            offsets = range(size)
        elif offsets:
            status = HTTPStatus.PARTIAL_CONTENT
            headers["Content-Range"] = f"bytes {offsets.start}-{offsets[-1]}/{size}"
        else:
            status, message = HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE, f"the file has {size} bytes"
            raise RequestError(status, "InvalidRange", message, {"Content-Range": f"bytes */{size}"})
        headers |= {"Accept-Ranges": "bytes", "Content-Type": "application/octet-stream"}
        response = FileResponse(status=status, headers=headers | {"Content-Length": str(len(offsets))})
        if request.method == "HEAD":
            return await exchange.send_response(response)
        needs_all = not is_open_ended or len(offsets) <= MAX_OPEN_ENDED_HINT_BYTES
        await exchange.send_file(response, file, offsets, needs_all)


async def send_error(exchange: Exchange, error: RequestError) -> None:
    """Raise ConnectionAbortedError if the response has begun."""
    if exchange.response is not None:
        raise ConnectionAbortedError
    body = error.encode_document()
    response = web.Response(status=error.status, headers=error.headers, body=body, content_type="text/xml")
    if exchange.request.body_exists:  # After `Expect: 100-continue`, the client does not send that body.
        response.force_close()
    await exchange.send_response(response)
