"""`pinch node`."""

import re
from collections import Counter
from pathlib import Path
from typing import TextIO

import click

from pinch.common.errors import NotFoundError, UsageError
from pinch.common.system.files import report_file_errors
from pinch.common.transport.addresses import format_address, parse_address, parse_new_address
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.revocations import RevocationUpdate
from pinch.model.names import NAME_PATTERN
from pinch.model.ownership import MAX_NODE_COUNT, Member, Placement
from pinch.server.node.settings import SETTINGS_FILE_NAME, load_node_settings
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import call_cluster, fetch_revocations
from pinch.tools.cluster.installation import install_nodes
from pinch.tools.cluster.provisioning import add_node_directories, get_node_directory, load_credentials


def validate_name(context: click.Context, parameter: click.Parameter, value: str | None) -> str | None:
    if value is not None and not re.fullmatch(NAME_PATTERN, value):
        raise click.BadParameter("expected up to 128 letters, digits, '.', '_' and '-'")
    return value


NAME_ARGUMENT = click.argument("name", callback=validate_name)


@click.group()
def command() -> None:
    """Add, install, drain and remove storage nodes."""


@command.command("add")
@click.argument("directory", type=click.Path(path_type=Path, file_okay=False))
@click.argument("arguments", metavar="[NAME HOST:PORT]...", nargs=-1)
@click.option(
    "--file",
    type=click.File(encoding="utf-8-sig", errors="replace"),
    help="More nodes, one on each line: NAME HOST:PORT [FAILURE_DOMAIN], separated by spaces or commas.",
)
@click.option("--failure-domain", callback=validate_name, help="A rack, for example.  [default: HOST]")
@click.option(
    "--per-machine",
    "nodes_per_machine",
    type=click.IntRange(1, MAX_NODE_COUNT),
    metavar="COUNT",
    help="Treat each entry as a machine with COUNT nodes: NAME.0 at PORT, NAME.1 at PORT + 1, and so on. "
    "A node uses one core and one disk.",
)
def add_nodes(
    directory: Path,
    arguments: tuple[str, ...],
    file: TextIO | None,
    failure_domain: str | None,
    nodes_per_machine: int | None,
) -> None:
    """Add storage nodes to the cluster in DIRECTORY, and print the node directory to copy to each.

    All are added in one change of the cluster map, or none is. A node receives data once it is started.
    """
    credentials = load_credentials(directory)
    rows = [list(arguments[start : start + 2]) for start in range(0, len(arguments), 2)]
    rows += filter(None, (line.partition("#")[0].replace(",", " ").split() for line in file or ()))
    if not 0 < len(rows) * (nodes_per_machine or 1) <= MAX_NODE_COUNT:
        raise UsageError(f"expected 1 to {MAX_NODE_COUNT} nodes, as NAME HOST:PORT or in --file")
    members = [parse_member(row, failure_domain) for row in rows]
    if nodes_per_machine:
        members = [node for member in members for node in expand_machine(member, nodes_per_machine)]
    names = [member.name for member in members] + [replica.name for replica in credentials.replicas]
    name, count = Counter(names).most_common(1)[0]
    if count > 1:
        raise UsageError(f"{name} is listed twice, or is the name of a metadata replica")
    for member in members:
        path = get_node_directory(directory, member.name)
        if (path / SETTINGS_FILE_NAME).exists() and (role := load_node_settings(path).role) != "storage":
            raise UsageError(f"{member.name} is the name of a {role} node")

    async def register_members(metadata: MetadataClient) -> tuple[Placement, RevocationUpdate]:
        previous_state = await fetch_placement(metadata), await fetch_revocations(metadata)
        await metadata.send_request("POST", "/v1/nodes", members)
        return previous_state

    placement, revocations = call_cluster(register_members, credentials.create_admin_config())
    new_members = [
        member
        for member in members
        if member.name not in placement.member_indexes
        or not (get_node_directory(directory, member.name) / SETTINGS_FILE_NAME).exists()
    ]
    with report_file_errors():
        add_node_directories(directory, credentials, new_members, revocations.get_issue_time)
    for member in members:
        click.echo(get_node_directory(directory, member.name))


def parse_member(row: list[str], default_domain: str | None) -> Member:
    if len(row) not in (2, 3) or not all(re.fullmatch(NAME_PATTERN, name) for name in row[::2]):
        raise UsageError(
            f"invalid node {' '.join(row)[:400]!r}: expected NAME HOST:PORT, "
            "with names of up to 128 letters, digits, '.', '_' and '-'"
        )
    host, port = parse_new_address(row[1])
    domain = row[2] if len(row) == 3 else default_domain or f"host-{host.replace(':', '-')}"[:128]
    return Member(row[0], format_address(host, port), domain)


def expand_machine(machine: Member, node_count: int) -> list[Member]:
    host, port = parse_address(machine.address)
    return [
        parse_member([f"{machine.name}.{index}", format_address(host, port + index)], machine.failure_domain)
        for index in range(node_count)
    ]


@command.command("join")
@click.argument(
    "node_directories",
    metavar="NODE_DIRECTORY...",
    nargs=-1,
    required=True,
    type=click.Path(path_type=Path, file_okay=False),
)
@click.option(
    "--data-directory",
    "data_directories",
    type=click.Path(path_type=Path, file_okay=False, resolve_path=True),
    required=True,
    multiple=True,
    help="Where the nodes store their data. Repeat it for each disk.",
)
@click.option("--user", default="pinch", show_default=True, help="The account that runs the node.")
@click.option(
    "--bootstrap", is_flag=True, help="Permit a metadata replica to create an empty store, at its next start."
)
@click.option(
    "--root",
    type=click.Path(path_type=Path, file_okay=False),
    default="/",
    help="Install under this directory, such as a machine image.",
)
def join_cluster(
    node_directories: tuple[Path, ...],
    data_directories: tuple[Path, ...],
    user: str,
    bootstrap: bool,
    root: Path,
) -> None:
    """Install storage nodes or a metadata replica on this machine, and print their systemd units' names.

    Each NODE_DIRECTORY is copied to /etc/pinch. Run the command again to update that copy. Several nodes are
    spread evenly over the data directories, each in a subdirectory. A node that has data stays with it.
    """
    nodes = [load_node_settings(directory) for directory in node_directories]
    with report_file_errors():
        unit_names = install_nodes(nodes, data_directories, user, bootstrap, root)
    start_command = f"systemctl daemon-reload && systemctl enable --now {' '.join(unit_names)}"
    click.echo(f"pinch: start with `{start_command}`", err=True)
    click.echo("\n".join(unit_names))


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
