"""The aiohttp client of publishers, administrators and nodes. Workers use `connection` instead."""

import asyncio
import io
import math
import resource
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import aiohttp
import msgspec

from pinch.common.config import ClientConfig
from pinch.common.errors import (
    AuthorizationError,
    PinchError,
    ProtocolMismatchError,
    UnavailableError,
    UsageError,
)
from pinch.common.system.notices import print_notice
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.failover import (
    BusyError,
    ConnectionFailedError,
    create_request_id,
    send_with_failover,
)
from pinch.common.transport.protocol_version import format_authorization
from pinch.common.transport.status import ForbiddenError, StaleEpochError, create_error
from pinch.common.transport.tls import create_client_context, requires_tls

CONNECT_TIMEOUT_SECONDS = 10
REQUEST_TIMEOUT_SECONDS = 120.0
PROBE_INTERVAL_SECONDS = 5
MAX_WRITE_BYTES = 256 << 10
FAILOVER_DELAY_SECONDS = 1.0
UNKNOWN_OUTCOME_NOTICE = "the outcome is unknown: check whether the command took effect, or run it again"

T = TypeVar("T")


def decode_message(data: bytes | bytearray, message_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=message_type)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise UsageError(f"malformed message: {error}") from None


class HttpClient:
    """Sends single requests with one token. Every failure is a PinchError."""

    def __init__(self, session: aiohttp.ClientSession, tls_context: ssl.SSLContext, token: str) -> None:
        self.tls_context = tls_context
        self._session = session
        self._headers = {"Authorization": format_authorization(token)}

    def with_token(self, token: str) -> "HttpClient":
        return HttpClient(self._session, self.tls_context, token)

    async def send_request(
        self,
        address: str,
        method: str,
        path: str,
        message: Any = None,
        *,
        query: Mapping[str, str | int] | None = None,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> bytes:
        """Send `message`, encoded unless it is bytes, and return the response's body."""
        scheme = "https" if requires_tls(parse_address(address)[0]) else "http"
        body = message if message is None or isinstance(message, bytes) else msgspec.msgpack.encode(message)
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.request(
                    method,
                    f"{scheme}://{address}{path}",
                    params=query,
                    # Sent in parts, since a TLS connection keeps a buffer as large as its largest write.
                    data=io.BytesIO(body) if body and len(body) > MAX_WRITE_BYTES else body,
                    headers=self._headers,
                    allow_redirects=False,
                ) as response,
            ):
                data = await response.read()
        except aiohttp.ClientConnectorError as error:
            raise ConnectionFailedError(f"cannot connect to {address}: {error.os_error}") from None
        except TimeoutError:
            raise UnavailableError(f"the request to {address} timed out") from None
        except (aiohttp.ClientError, OSError, ValueError) as error:  # The address may be malformed.
            raise UnavailableError(f"the request to {address} failed: {error}") from None
        if response.status == 200:
            return data
        text = data[:2000].decode(errors="replace")
        if response.status == 429:
            delay = response.headers.get("Retry-After", "")
            raise BusyError(text, int(delay) if delay.isdecimal() else 1)
        raise create_error(response.status, text, address)


class _Mutation:
    """The attempts of one call that changes the catalog. Together they take effect at most once."""

    def __init__(self, http: HttpClient, deadline: float) -> None:
        """`deadline` is the monotonic time at which the client gives up."""
        self.unanswered_count = 0  # Of the attempts that a replica may have executed.
        self._http = http
        self._started_at, self._deadline = time.monotonic(), deadline

    async def send_attempt(
        self, address: str, method: str, path: str, message: Any, query: Mapping[str, str | int]
    ) -> bytes:
        clock_milliseconds = decode_message(await self._http.send_request(address, "GET", "/v1/clock"), int)
        times = {"started_at": self._started_at, "deadline": self._deadline}  # Sent on the replica's clock.
        now = time.monotonic()
        query = {
            **query,
            **{key: clock_milliseconds + int(1000 * (item - now)) for key, item in times.items()},
        }
        self.unanswered_count += 1
        try:
            return await self._http.send_request(address, method, path, message, query=query)
        except PinchError as error:
            is_refused = isinstance(error, ConnectionFailedError | ProtocolMismatchError)
            if is_refused or not isinstance(error, UnavailableError):
                self.unanswered_count -= 1
            raise


class MetadataClient:
    """Sends requests to whichever metadata replica answers."""

    def __init__(
        self, http: HttpClient, addresses: list[str], get_min_backoff_seconds: Callable[[], float] = lambda: 0
    ) -> None:
        if not addresses:
            raise UsageError("metadata_addresses is empty")
        self.http = http
        self.addresses = list(addresses)
        self.get_min_backoff_seconds = get_min_backoff_seconds
        self._has_contact = False

    async def refresh_addresses(self) -> None:
        """For a caller that needs every replica: one may have moved since the configuration was written.

        A configuration that shares no address with the cluster reaches it by other names, and is kept.
        """
        addresses = decode_message(await self.send_request("GET", "/v1/replicas"), list[str])
        if kept := [address for address in self.addresses if address in addresses]:
            self.addresses = list(dict.fromkeys([*kept, *addresses]))

    async def send_request(
        self,
        method: str,
        path: str,
        message: Any = None,
        *,
        query: Mapping[str, str | int] | None = None,
        retry_seconds: float = 30,
        hedge_delay_seconds: float = FAILOVER_DELAY_SECONDS,
        waits_for_start: bool = False,
    ) -> bytes:
        """Retry for retry_seconds.

        Unless waits_for_start, fail at once if no replica has ever accepted a connection.
        """
        timeout_seconds = retry_seconds + hedge_delay_seconds
        deadline = time.monotonic() + timeout_seconds
        mutation = _Mutation(self.http, deadline)
        # A late registration of a run changes no result, and waits for a busy replica beyond `deadline`.
        has_deadline = method != "GET" and not path.startswith("/v1/runs")
        parameters = {**(query or {}), **({} if method == "GET" else {"request_id": create_request_id()})}

        async def send_attempt(address: str) -> bytes:
            if has_deadline:
                return await mutation.send_attempt(address, method, path, message, parameters)
            return await self.http.send_request(address, method, path, message, query=parameters)

        async def send_to_replicas(seconds: float, unreachable_timeout_seconds: float) -> bytes:
            try:
                return await send_with_failover(
                    self.addresses,
                    send_attempt,
                    seconds,
                    hedge_delay_seconds,
                    unreachable_timeout_seconds,
                    self.get_min_backoff_seconds(),
                    min_busy_seconds=seconds if has_deadline else 0,
                )
            except (UnavailableError, AuthorizationError) as error:
                if mutation.unanswered_count and not isinstance(error, StaleEpochError | ForbiddenError):
                    raise type(error)(f"{error}; {UNKNOWN_OUTCOME_NOTICE}") from None
                raise

        try:
            body = await send_to_replicas(
                timeout_seconds, unreachable_timeout_seconds=math.inf if self._has_contact else 0
            )
        except ProtocolMismatchError:
            raise
        except UnavailableError as error:
            remaining_seconds = deadline - time.monotonic()
            if not waits_for_start or self._has_contact or remaining_seconds < hedge_delay_seconds:
                raise
            print_notice(f"retrying for up to {retry_seconds:g} s: {error}")
            body = await send_to_replicas(remaining_seconds, unreachable_timeout_seconds=math.inf)
        self._has_contact = True
        return body


def create_probing_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    """A machine that has restarted after a power loss resets a connection only when it receives a packet."""
    connection = socket.socket(*address_info[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, PROBE_INTERVAL_SECONDS)
    return connection


@asynccontextmanager
async def connect_cluster(
    config: ClientConfig, keepalive_seconds: float = 60
) -> AsyncIterator[MetadataClient]:
    # There may be a connection to each of 2,048 nodes.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    try:
        context = create_client_context(config.ca_certificate)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise UsageError(f"ca_certificate is not a PEM certificate: {error}") from None
    if not (config.token.isascii() and config.token.isprintable()):
        raise UsageError("token has characters that no token contains")
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=context, limit=0, keepalive_timeout=keepalive_seconds, socket_factory=create_probing_socket
        ),
        timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_SECONDS),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        read_bufsize=1 << 20,
    ) as session:
        yield MetadataClient(HttpClient(session, context, config.token), config.metadata_addresses)
