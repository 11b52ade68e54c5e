"""`pinch cat`."""

import os
import sys

import click

from pinch.cli._paths import open_location
from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES


@click.command()
@click.argument("location", metavar="NAME@VERSION[/PATH]")
@click.argument("path", default="")
def command(location: str, path: str) -> None:
    """Write a file of a version to standard output.

    VERSION is a number, a tag or `latest`. Inside `pinch run`, NAME alone means the run's version.
    """
    output = sys.stdout.buffer
    with open_location(location, path, allows_bare_name=False) as (dataset, file):
        if file.is_directory:
            raise UsageError(f"{os.fsdecode(file.path)!r} is a directory in {dataset.version}")
        dataset.reader.send_hints([(file, 0, file.entry.size)], is_certain=True)
        for offset in range(0, file.entry.size, CHUNK_BYTES):
            output.write(dataset.reader.read(file, offset, CHUNK_BYTES))
        output.flush()
