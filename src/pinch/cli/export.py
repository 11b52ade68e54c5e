"""`pinch export`."""

import dataclasses
import os
import time

import click

from pinch.cli._datasets import (
    call_with_version,
    exclude_option,
    json_option,
    print_unused_patterns,
    processes_option,
    refuse_empty_path,
    show_progress,
    timeout_option,
)
from pinch.cli._output import print_json
from pinch.cli._removed_options import create_removed_option
from pinch.cli._urls import DirectoryOrBucketType, is_bucket_url
from pinch.model.names import format_size, parse_location
from pinch.tools.datasets.bucket import create_bucket_selection
from pinch.tools.datasets.bucket_export import export_to_bucket
from pinch.tools.datasets.directory import create_selection
from pinch.tools.datasets.export import export_selection
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool


@click.command()
@click.argument("location", metavar="NAME[@VERSION][/PATH]")
@click.argument(
    "directory", type=DirectoryOrBucketType(click.Path(file_okay=False)), callback=refuse_empty_path
)
@click.option(
    "--delete",
    is_flag=True,
    help="Replace files that differ, and remove every path that the version lacks, except excluded ones.",
)
@create_removed_option(
    "--overwrite",
    "--delete replaces files, but also removes your own unless you name them with --exclude",
    "--delete",
)
@create_removed_option("--keep-extra", "name each path to keep with --exclude", "--exclude", "./PATH")
@exclude_option
@processes_option
@timeout_option
@json_option
def command(
    location: str,
    directory: str,
    delete: bool,
    exclude: tuple[str, ...],
    processes: int | None,
    timeout: float,
    as_json: bool,
) -> None:
    """Make DIRECTORY exactly a version, or its directory PATH. If PATH is a file, copy it into DIRECTORY.

    Any other file in DIRECTORY is refused, unless it is excluded or --delete is given. Every byte is
    verified. Data that is already there is kept, so running the command again resumes it.
    DIRECTORY may be s3://BUCKET/PREFIX.
    """
    reference, path = parse_location(location)
    started_at = time.monotonic()

    async def export_version(pool: BatchProcessPool, tree: VersionTree) -> None:
        with show_progress() as report_progress:
            if is_bucket_url(directory):
                target = await create_bucket_selection(tree, path, exclude, directory)
                selection = target.selection
                result = await export_to_bucket(pool, target, delete, report_progress)
            else:
                selection = await create_selection(tree, path, exclude, os.fsencode(directory))
                result = await export_selection(pool, selection, delete, report_progress)
        version = tree.version
        print_unused_patterns(selection.exclusions.check_unused_patterns(version.label))
        changes = f"replaced {result.replaced_count} and removed {result.removed_count} path(s); "
        click.echo(
            f"pinch: exported {version.label}: {result.file_count} files, {format_size(result.size)}; "
            f"{changes if result.replaced_count or result.removed_count else ''}"
            f"downloaded {format_size(result.downloaded_bytes)} in {time.monotonic() - started_at:.1f} s",
            err=True,
        )
        if as_json:
            print_json(
                {
                    "version": version.label,
                    "manifest_digest": version.manifest_digest,
                    **dataclasses.asdict(result),
                }
            )

    call_with_version(export_version, reference, timeout, processes)
