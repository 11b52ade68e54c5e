"""Serves a node's routes on its address, with TLS unless that is a loopback address."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager

from aiohttp import web

from pinch.common.errors import UsageError
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.listener import Listener
from pinch.common.transport.metrics import MetricSource, NodeMetrics
from pinch.common.transport.server import ProtocolFactory, create_application, logger
from pinch.common.transport.tls import requires_tls
from pinch.common.transport.tls_transport import create_node_context
from pinch.common.transport.tokens import TokenVerifier
from pinch.server.node.disk import DiskMonitor
from pinch.server.node.settings import NodeSettings

KEEPALIVE_SECONDS = 3600
# Readers verify chunks, and a failed disk may hold the last copy of one. The others are answered from memory.
_DISK_EXEMPT_GET_PATHS = ("/v1/chunks/", "/v1/map", "/v1/checkpoint")
_RESCUE_PATH = "/v1/audit/rescues/"


def _require_working_disk(disk: DiskMonitor, route: web.RouteDef) -> web.RouteDef:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        disk.check_health()
        return await route.handler(request)

    if route.path.startswith(_DISK_EXEMPT_GET_PATHS if route.method == "GET" else _RESCUE_PATH):
        return route
    return web.route(route.method, route.path, handle_request, **route.kwargs)


@asynccontextmanager
async def serve_routes(
    settings: NodeSettings,
    disk: DiskMonitor,
    verifier: TokenVerifier,
    routes: Iterable[web.RouteDef],
    create_protocol: Callable[[ProtocolFactory], asyncio.Protocol],
    metric_sources: Iterable[MetricSource] = (),
) -> AsyncIterator[None]:
    """Listen on the node's address. create_protocol receives the factory of aiohttp's protocol."""
    application = create_application(settings.name, verifier, NodeMetrics(metric_sources))
    application.add_routes(_require_working_disk(disk, route) for route in routes)
    runner = web.AppRunner(
        application,
        logger=logger,
        access_log=None,
        keepalive_timeout=KEEPALIVE_SECONDS,
        shutdown_timeout=0.1,
        auto_decompress=False,
    )
    await runner.setup()
    http_server = runner.server
    assert http_server is not None
    listen_address = settings.listen_address or settings.address
    host, port = parse_address(listen_address)
    uses_tls = requires_tls(parse_address(settings.address)[0])
    if requires_tls(host) and not uses_tls:
        raise UsageError(f"listen_address {listen_address} must be a loopback address, as address is")
    try:
        tls_context = create_node_context(settings.certificate_file, settings.key_file) if uses_tls else None
        listener = Listener(host, port, lambda: create_protocol(http_server), tls_context)
    except OSError as error:
        raise UsageError(f"cannot listen on {listen_address}: {error}") from None
    try:
        yield
    finally:
        listener.close()
        await runner.cleanup()
