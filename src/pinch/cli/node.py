"""`pinch node`."""

import re
from pathlib import Path

import click

from pinch.cluster.administration import call_cluster
from pinch.cluster.provisioning import load_credentials, write_node_directory
from pinch.errors import NotFoundError, UsageError
from pinch.model.names import NAME_PATTERN
from pinch.model.ownership import Member
from pinch.storage.client import fetch_placement
from pinch.transport.addresses import format_address, parse_address
from pinch.transport.client import MetadataClient


def validate_name(context: click.Context, parameter: click.Parameter, value: str | None) -> str | None:
    if value is not None and not re.fullmatch(NAME_PATTERN, value):
        raise click.BadParameter("expected up to 128 letters, digits, '.', '_' and '-'")
    return value


NAME_ARGUMENT = click.argument("name", callback=validate_name)


@click.group()
def command() -> None:
    """Add, drain and remove storage nodes."""


@command.command("add")
@click.argument("directory", type=click.Path(path_type=Path, file_okay=False))
@NAME_ARGUMENT
@click.argument("address", metavar="HOST:PORT")
@click.option("--failure-domain", callback=validate_name, help="A rack, for example.  [default: HOST]")
def add_node(directory: Path, name: str, address: str, failure_domain: str | None) -> None:
    """Add a storage node to the cluster in DIRECTORY, and print the node directory to copy to it.

    The node receives data once it is started.
    """
    credentials = load_credentials(directory)
    host, port = parse_address(address)
    if any(replica.name == name for replica in credentials.replicas):
        raise UsageError(f"{name} is the name of a metadata replica")
    member = Member(
        name, format_address(host, port), failure_domain or f"host-{host.replace(':', '-')}"[:128]
    )
    call_cluster(
        lambda metadata: metadata.send_request("POST", "/v1/nodes", [member]),
        credentials.create_admin_config(),
    )
    click.echo(write_node_directory(directory, credentials, name, "storage", member.address))


@command.command("drain")
@NAME_ARGUMENT
@click.option("--cancel", is_flag=True, help="Return the node to service.")
def drain_node(name: str, cancel: bool) -> None:
    """Move a node's chunks to the others. `pinch cluster status` shows `drained` when that is done."""
    call_cluster(lambda metadata: metadata.send_request("PUT", f"/v1/nodes/{name}/draining", not cancel))


@command.command("remove")
@NAME_ARGUMENT
@click.option(
    "--force",
    is_flag=True,
    help="Remove a node that is not drained, and give up the chunks that only it holds.",
)
def remove_node(name: str, force: bool) -> None:
    """Remove a drained node from the cluster."""

    async def remove_existing_node(metadata: MetadataClient) -> None:
        # The request itself succeeds for an unknown name, so that it can be retried.
        if name not in (await fetch_placement(metadata)).member_indexes:
            raise NotFoundError(f"the storage node {name!r} does not exist")
        await metadata.send_request("DELETE", f"/v1/nodes/{name}", query={"force": int(force)})

    call_cluster(remove_existing_node)
