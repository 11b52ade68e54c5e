"""The aiohttp client of publishers, administrators and nodes. Workers use `connection` instead."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import aiohttp
import msgspec

from pinch.config import ClientConfig
from pinch.errors import UnavailableError, UsageError
from pinch.transport.addresses import parse_address
from pinch.transport.status import StaleEpochError, create_error
from pinch.transport.tls import create_client_context, requires_tls

CONNECT_TIMEOUT_SECONDS = 10
REQUEST_TIMEOUT_SECONDS = 120.0
FAILOVER_DELAY_SECONDS = 1.0
RETRY_DELAY_SECONDS = 0.2

T = TypeVar("T")


class ConnectionFailedError(UnavailableError):
    """Nothing accepts connections at the address."""


def decode_message(data: bytes | bytearray, message_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=message_type)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise UsageError(f"malformed message: {error}") from None


class HttpClient:
    """Sends single requests with one token. Every failure is a PinchError."""

    def __init__(self, session: aiohttp.ClientSession, token: str) -> None:
        self._session = session
        self._headers = {"Authorization": f"Bearer {token}"}

    def with_token(self, token: str) -> "HttpClient":
        return HttpClient(self._session, token)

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
                    data=None if body is None else memoryview(body),
                    headers=self._headers,
                    allow_redirects=False,
                ) as response,
            ):
                data = await response.read()
        except aiohttp.ClientConnectorError as error:
            raise ConnectionFailedError(f"cannot connect to {address}: {error.os_error}") from None
        except TimeoutError:
            raise UnavailableError(f"the request to {address} timed out") from None
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"the request to {address} failed: {error}") from None
        if response.status != 200:
            raise create_error(response.status, data[:2000].decode(errors="replace"))
        return data


class MetadataClient:
    """Sends idempotent requests to whichever metadata replica answers."""

    def __init__(self, http: HttpClient, addresses: list[str]) -> None:
        if not addresses:
            raise UsageError("metadata_addresses is empty")
        self.http = http
        self.addresses = list(addresses)
        self._has_contact = False

    async def send_request(
        self,
        method: str,
        path: str,
        message: Any = None,
        *,
        query: Mapping[str, str | int] | None = None,
        retry_seconds: float = 30,
    ) -> bytes:
        """Retry for retry_seconds, or fail at once if no replica has ever accepted a connection."""
        deadline = time.monotonic() + retry_seconds
        attempts: dict[asyncio.Task[bytes], str] = {}
        errors: dict[str, UnavailableError] = {}
        try:
            while True:
                # A slow attempt stays open while the next replica is tried.
                idle_addresses = [address for address in self.addresses if address not in attempts.values()]
                if address := next((address for address in idle_addresses if address not in errors), None):
                    request = self.http.send_request(address, method, path, message, query=query)
                    attempts[asyncio.create_task(request)] = address
                elif idle_addresses:
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                    errors.clear()
                    continue
                done, _ = await asyncio.wait(
                    attempts, timeout=FAILOVER_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    address = attempts.pop(task)
                    error = task.exception()
                    if not isinstance(error, UnavailableError) or isinstance(error, StaleEpochError):
                        self._has_contact = True
                        self.addresses.sort(key=address.__ne__)
                        return task.result()
                    errors[address] = error
                refusal_count = sum(isinstance(error, ConnectionFailedError) for error in errors.values())
                if (
                    refusal_count == len(self.addresses) and not self._has_contact
                ) or time.monotonic() > deadline:
                    details = "; ".join(dict.fromkeys(map(str, errors.values()))) or "the request timed out"
                    raise UnavailableError(f"no metadata replica is available: {details}")
        finally:
            for task in attempts:
                task.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)


@asynccontextmanager
async def connect_cluster(config: ClientConfig) -> AsyncIterator[MetadataClient]:
    try:
        context = create_client_context(config.ca_certificate)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise UsageError(f"ca_certificate is not a PEM certificate: {error}") from None
    if not (config.token.isascii() and config.token.isprintable()):
        raise UsageError("token has characters that no token contains")
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context, limit=0, keepalive_timeout=60),
        timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_SECONDS),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        read_bufsize=1 << 20,
    ) as session:
        yield MetadataClient(HttpClient(session, config.token), config.metadata_addresses)
