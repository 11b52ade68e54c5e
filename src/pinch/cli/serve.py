"""`pinch serve`."""

import contextlib
import ipaddress
import math
import os
import socket
import ssl
import time

import click
import uvloop

from pinch.cli._output import print_json, print_resolution
from pinch.common.config import load_client_config
from pinch.common.errors import UnavailableError, UsageError
from pinch.common.transport.addresses import format_address
from pinch.model.names import parse_reference, parse_size
from pinch.policy.scheduler.limit import resolve_max_fetch
from pinch.worker.agent.identity import create_trace_query
from pinch.worker.client.reader import AgentClient
from pinch.worker.gateway.endpoint import LOOPBACK_HOST, Endpoint, create_endpoint
from pinch.worker.gateway.exchange import check_current_client
from pinch.worker.gateway.standalone import StandaloneGateway
from pinch.worker.ipc.channel import finish_agent
from pinch.worker.ipc.enclosing_run import find_enclosing_run
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount.standalone.read_counts import CountingReader
from pinch.worker.mount.standalone.recovery import AgentRecovery
from pinch.worker.reports.history import record_run
from pinch.worker.run.agents import start_agent


@click.command()
@click.argument("reference", metavar="NAME[@VERSION]")
@click.option("--host", default=LOOPBACK_HOST, show_default=True, help="Any but loopback needs TLS.")
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="[default: a free one]")
@click.option("--tls-certificate", type=click.Path(exists=True), help="Serve HTTPS with this PEM chain.")
@click.option("--tls-key", type=click.Path(exists=True), help="Its private key, unless that file has it.")
@click.option(
    "--cors",
    "cors_origins",
    metavar="ORIGIN",
    multiple=True,
    help="Let the web pages of ORIGIN read, such as https://neurosift.app, or of any with '*'. Repeatable.",
)
@click.option("--cache-budget", metavar="SIZE", help="Limit on the cache, as for `pinch run`.")
@click.option(
    "--max-fetch", metavar="SIZE|PERCENT", help="Limit on the distinct data read, as for `pinch run`."
)
@click.option("--json", "as_json", is_flag=True, help="Print both URLs, and the variables for S3 clients.")
def command(
    reference: str,
    host: str,
    port: int,
    tls_certificate: str | None,
    tls_key: str | None,
    cors_origins: tuple[str, ...],
    cache_budget: str | None,
    max_fetch: str | None,
    as_json: bool,
) -> None:
    """Serve one version over HTTP and S3, read-only, until Ctrl-C or SIGTERM.

    Prints its URL, which has a new secret. A request for unavailable data waits, and its chunk is logged.
    Exits with 69 if a client has abandoned a request, or if the stop has interrupted one.
    """
    started_at, words = time.time(), ["pinch serve", reference]
    parse_reference(reference)
    resolve_max_fetch(max_fetch, 0, 0)
    tls_context = create_tls_context(tls_certificate, tls_key)
    listener = create_listener(host, port, has_tls=bool(tls_context))
    if ipaddress.ip_address(listener.getsockname()[0]).is_unspecified:
        host = socket.getfqdn()
    origin = f"{'https' if tls_context else 'http'}://{format_address(host, listener.getsockname()[1])}"
    settings = AgentSettings(
        load_client_config(),
        create_trace_query([*words, os.urandom(8).hex()]),  # No session replays another from its start.
        None if cache_budget is None else parse_size(cache_budget),
        max_fetch,
        math.inf,
        enclosing_run=find_enclosing_run(),
    )
    with contextlib.ExitStack() as stack:
        agent, address = start_agent(settings, reference)
        stack.callback(agent.stop)
        reader = CountingReader(AgentClient(address, check_current_client), reference)
        print_resolution(reference, reader.label)
        recovery = AgentRecovery(reader, settings, agent)
        stack.pop_all()  # `recovery` stops each agent.
        stack.callback(recovery.registration.end)
        stack.callback(recovery.release_agent)
        endpoint = create_endpoint(origin, reader.version)
        gateway = StandaloneGateway(reader, endpoint, [item.rstrip("/") for item in cors_origins], recovery)
        uvloop.run(
            gateway.serve_until_signal(listener, tls_context, lambda: print_endpoint(endpoint, as_json))
        )
        report = finish_agent(address, os.EX_UNAVAILABLE if gateway.failure else 0)
        if report.cache_budget_bytes:  # Otherwise the agent was replaced.
            with contextlib.suppress(OSError):  # The terminal has hung up.
                click.echo(report.format_summary(), err=True)
            record_run(report, words, started_at)
    if gateway.failure:
        raise UnavailableError(gateway.failure)


def create_tls_context(certificate_path: str | None, key_path: str | None) -> ssl.SSLContext | None:
    if certificate_path is None:
        if key_path:
            raise UsageError("--tls-key needs --tls-certificate")
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise UsageError(f"cannot load --tls-certificate {certificate_path} and its key: {error}") from None
    return context


def create_listener(host: str, port: int, has_tls: bool) -> socket.socket:
    try:
        family, *_, address = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)[0]
        if not (has_tls or ipaddress.ip_address(address[0]).is_loopback):
            raise UsageError(f"--host {host} is not loopback, so it needs --tls-certificate")
        return socket.create_server(address, family=family)
    except (OSError, UnicodeError) as error:
        raise UsageError(f"cannot listen on {format_address(host, port)}: {error}") from None


def print_endpoint(endpoint: Endpoint, as_json: bool) -> None:
    if as_json:
        urls = {"http": endpoint.http_url, "s3": endpoint.s3_url}
        print_json({"version": endpoint.label, **urls, "environment": endpoint.create_s3_variables()})
    else:
        click.echo(endpoint.http_url)
