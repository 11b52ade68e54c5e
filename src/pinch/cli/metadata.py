"""`pinch metadata`."""

from functools import partial
from pathlib import Path

import click

from pinch.cluster.node import run_node
from pinch.cluster.settings import load_node_settings
from pinch.metadata.server import serve_metadata


@click.group()
def command() -> None:
    """Run a metadata replica."""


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
    run_node(settings, data_directory, partial(serve_metadata, settings, data_directory, bootstrap))
