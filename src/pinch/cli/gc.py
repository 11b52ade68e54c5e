"""`pinch gc`."""

import os
import sys

import click

from pinch.common.errors import FormatError
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.status import ConflictError
from pinch.model.names import format_size
from pinch.tools.cluster.administration import call_cluster, fetch_datasets, parse_dataset_name
from pinch.tools.cluster.collector import UnreadableManifestError, collect_garbage


@click.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@click.option(
    "--force", is_flag=True, help="Also delete the chunks of unfinished publishes, which upload them again."
)
def command(names: tuple[str, ...], force: bool) -> None:
    """Delete the chunks that no version references, in the named datasets or in all.

    Exits with status 1 if a dataset or a node was skipped.
    """

    async def collect_datasets(metadata: MetadataClient) -> int:
        exit_status = 0
        await metadata.refresh_addresses()
        for name in [parse_dataset_name(name) for name in names] or await fetch_datasets(metadata):
            try:
                result = await collect_garbage(metadata, name, force)
                file_count, size, errors = result.deleted_file_count, result.deleted_bytes, result.errors
                click.echo(f"{name}: deleted {file_count} chunk files, {format_size(size)}")
            except (ConflictError, FormatError) as error:
                errors = [str(error)]
            except UnreadableManifestError as error:
                errors, exit_status = [str(error)], os.EX_UNAVAILABLE
            for message in errors:
                click.echo(f"pinch: garbage remains in {name}: {message}", err=True)
                exit_status = exit_status or 1
        return exit_status

    if exit_status := call_cluster(collect_datasets):
        sys.exit(exit_status)
