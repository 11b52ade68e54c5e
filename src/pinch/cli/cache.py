"""`pinch cache`."""

import os
from functools import partial
from pathlib import Path

import click
from msgspec.structs import replace

from pinch.cli.node import NAME_ARGUMENT, validate_name
from pinch.common.config import load_client_config
from pinch.common.config_file import read_configuration_file
from pinch.common.errors import AuthorizationError, UnavailableError, UsageError
from pinch.common.system.files import report_file_errors
from pinch.common.transport.addresses import format_address, parse_address, parse_new_address
from pinch.common.transport.client import decode_message
from pinch.model.messages import CacheStatus
from pinch.model.names import parse_size
from pinch.server.cache.server import serve_cache
from pinch.server.node.runner import run_node
from pinch.server.node.settings import (
    MIN_CACHE_BYTES,
    SETTINGS_FILE_NAME,
    Enrollment,
    NodeSettings,
    load_node_settings,
)
from pinch.tools.cluster import provisioning
from pinch.tools.cluster.administration import call_cluster, fetch_revocations
from pinch.tools.cluster.ports import reserve_port

SIZE_HELP = "The disk space for blocks, such as 10GiB."
SITE_HELP = "Workers whose PINCH_SITE has this value use the node."


def parse_cache_size(context: click.Context, parameter: click.Parameter, value: str | None) -> int | None:
    if value is not None and parse_size(value) < MIN_CACHE_BYTES:
        raise click.BadParameter(f"expected at least {MIN_CACHE_BYTES >> 20}MiB")
    return None if value is None else parse_size(value)


def are_keys_outdated(saved: NodeSettings) -> bool:
    """Whether $PINCH_CONFIG, which a later start does not need, has another CA for the node's replicas."""
    try:
        config = load_client_config()
    except UsageError:
        return False
    return (
        any(replica.address in config.metadata_addresses for replica in saved.replicas)
        and config.ca_certificate.split() != read_configuration_file(saved.ca_certificate_file).split()
    )


@click.group()
def command() -> None:
    """Run a cache node near the workers."""


@command.command("serve")
@click.argument("directory", type=click.Path(path_type=Path, file_okay=False))
@click.option("--host", metavar="ADDRESS", help="This machine's address, as workers reach it.")
@click.option("--port", type=click.IntRange(1, 65535), help="[default: a free port, kept across restarts]")
@click.option("--size", metavar="SIZE", callback=parse_cache_size, help=SIZE_HELP)
@click.option("--site", metavar="NAME", callback=validate_name, help=SITE_HELP)
@click.option(
    "--data-directory",
    type=click.Path(path_type=Path),
    help="Where blocks are kept.  [default: DIRECTORY/data]",
)
def serve_node(
    directory: Path,
    host: str | None,
    port: int | None,
    size: int | None,
    site: str | None,
    data_directory: Path | None,
) -> None:
    """Run one cache node in the foreground.

    The first start needs --host, --size, --site and an administrator's PINCH_CONFIG, and saves the node's
    own credentials in DIRECTORY. Later starts, and a DIRECTORY from `pinch cache add`, need none of these.
    """
    saved = load_node_settings(directory, "cache") if (directory / SETTINGS_FILE_NAME).exists() else None
    saved_host, saved_port = parse_address(saved.address) if saved else (None, None)
    has_old_keys = saved is not None and host is not None and are_keys_outdated(saved)
    if saved is not None:
        host, size, site = host or saved_host, size or saved.cache_bytes, site or saved.site
    if not (host and size and site):
        raise UsageError(f"{directory} configures no cache node yet: pass --host, --size and --site")
    if host in ("0.0.0.0", "::"):
        raise UsageError(f"--host is {host}: expected an address that workers can connect to")
    if has_old_keys or host != saved_host or port not in (None, saved_port):
        port = port or (saved_port if host == saved_host else None)
        with reserve_port(host) as reservation:
            address = format_address(host, port or reservation.getsockname()[1])
        node = CacheStatus(saved.name if saved else f"cache-{os.urandom(4).hex()}", address, site, size)
        body = call_cluster(lambda metadata: metadata.send_request("POST", "/v1/caches", node))
        enrollment = decode_message(body, Enrollment)
        if saved is not None and saved.cluster_id != enrollment.settings.cluster_id:
            raise UsageError(f"{directory} belongs to another cluster than PINCH_CONFIG")
        with report_file_errors():
            provisioning.save_enrollment(directory, enrollment)
    settings = replace(load_node_settings(directory, "cache"), site=site, cache_bytes=size)
    if saved is not None and settings != saved:
        with report_file_errors():
            provisioning.save_settings(settings)
    run_node(settings, data_directory or directory / "data", partial(serve_cache, settings))


@command.command("add")
@click.argument("directory", type=click.Path(path_type=Path, file_okay=False))
@NAME_ARGUMENT
@click.argument("address", metavar="HOST:PORT")
@click.option("--size", metavar="SIZE", required=True, callback=parse_cache_size, help=SIZE_HELP)
@click.option("--site", metavar="NAME", required=True, callback=validate_name, help=SITE_HELP)
def add_node(directory: Path, name: str, address: str, size: int, site: str) -> None:
    """Create a cache node of the cluster in DIRECTORY, and print the node directory for `pinch node join`."""
    credentials = provisioning.load_credentials(directory)
    if provisioning.get_node_directory(directory, name).exists():
        raise UsageError(f"the cluster in {directory} already has a node named {name}")
    address = format_address(*parse_new_address(address))
    try:
        issued_at = call_cluster(fetch_revocations, credentials.create_admin_config()).get_issue_time(name)
    except (UnavailableError, AuthorizationError):  # The cluster is stopped, or has yet to get rotated keys.
        issued_at = 0  # Every revocation of `name` covers the token, whatever this machine's clock says.
    with report_file_errors():
        path = provisioning.write_node_directory(
            directory, credentials, name, "cache", address, site=site, cache_bytes=size, issued_at=issued_at
        )
    click.echo(path)
