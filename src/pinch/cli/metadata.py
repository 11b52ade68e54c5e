"""`pinch metadata`."""

import time
from functools import partial
from pathlib import Path

import click

from pinch.common.errors import UsageError
from pinch.common.system.files import (
    lock_directory,
    read_checked_file,
    report_file_errors,
    write_checked_file,
)
from pinch.server.metadata.backup import Backup
from pinch.server.metadata.catalog import PLACEMENT_KEY
from pinch.server.metadata.restores import get_first_version_number
from pinch.server.metadata.server import serve_metadata
from pinch.server.node.runner import run_node
from pinch.server.node.settings import load_node_settings
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.backup import fetch_backup, restore_backup
from pinch.tools.cluster.provisioning import get_node_directory, move_replica


@click.group()
def command() -> None:
    """Run and move metadata replicas, and back up and restore their catalog."""


@command.command("serve")
@click.argument("node_directory", type=click.Path(path_type=Path))
@click.option(
    "--data-directory",
    type=click.Path(path_type=Path),
    required=True,
    help="Where records, manifest pages and traces are stored.",
)
@click.option(
    "--bootstrap", is_flag=True, help="Permit creating an empty store. Pass on the first start only."
)
def serve_replica(node_directory: Path, data_directory: Path, bootstrap: bool) -> None:
    """Run one metadata replica in the foreground. `pinch cluster create` creates NODE_DIRECTORY."""
    settings = load_node_settings(node_directory, "metadata")
    run_node(settings, data_directory, partial(serve_metadata, settings, bootstrap))


@command.command("move")
@click.argument("directory", type=click.Path(path_type=Path, file_okay=False, exists=True))
@click.argument("name")
@click.argument("address", metavar="HOST:PORT")
def change_replica_address(directory: Path, name: str, address: str) -> None:
    """Give the replica NAME a new address, in the files of the cluster in DIRECTORY.

    Prints the node directories of the three replicas. Stop all three, install these, and start them.
    """
    with lock_directory(directory), report_file_errors():
        for replica in move_replica(directory, name, address):
            click.echo(get_node_directory(directory, replica.name))


@command.command("backup")
@click.argument("path", type=click.Path(path_type=Path))
def write_backup(path: Path) -> None:
    """Save the catalog as the new file PATH, or as a dated file in the directory PATH. Prints the file."""
    if path.is_dir():
        path /= time.strftime("metadata-%Y%m%dT%H%M%SZ.backup", time.gmtime())
    if path.exists():
        raise UsageError(f"{path} already exists")
    backup = call_cluster(fetch_backup)
    if PLACEMENT_KEY not in backup.records:
        raise UsageError("the catalog has no placement: it is new, or awaits a restore")
    with report_file_errors():
        write_checked_file(path, backup)
    click.echo(f"pinch: saved {backup.describe_content()}", err=True)
    click.echo(path)


@command.command("restore")
@click.argument("file", type=click.Path(path_type=Path, dir_okay=False), required=False)
@click.option(
    "--lost-node", "lost_names", metavar="NAME", multiple=True, help="A storage node that need not answer."
)
def restore_catalog(file: Path | None, lost_names: tuple[str, ...]) -> None:
    """Load a backup into three replicas that were bootstrapped with empty data directories.

    If one replica's disk survived, pass the latest backup all the same: it is refused if that disk is later.
    Without FILE, continue with the records of that disk. The storage nodes must be running: they supply the
    latest placement and revocations.
    """
    with report_file_errors():
        saved = read_checked_file(file, Backup) if file else None
    result = call_cluster(lambda metadata: restore_backup(metadata, saved, lost_names))
    source = "" if file else ", when the surviving disk's newest version was published"
    if result.was_complete:
        click.echo(
            f"Nothing was changed: the restore of the records as of {result.backup.date} was already "
            "complete.\nDeletions and changes of tags since that restore stay. To undo them, restore into "
            "three empty data directories."
        )
    else:
        click.echo(
            f"Restored {result.backup.describe_content()}{source}.\n"
            "Later versions are not listed, and later changes of tags are undone.\n"
            "Versions deleted later are listed, but may lack chunks: check them with `pinch verify`."
        )
    click.echo(
        f"New versions are numbered from {get_first_version_number(result.placement.epoch)}.\n"
        "Jobs from before the restore may be unregistered, so deleting a restored version needs --force.\n"
        "Garbage collection is refused until you run `pinch metadata allow-gc`."
    )


@command.command("allow-gc")
def allow_collection() -> None:
    """After a restore, let `pinch gc` delete the chunks of the versions that the backup lacked."""
    call_cluster(lambda metadata: metadata.send_request("DELETE", "/v1/collection-hold"))
