"""`pinch storage`."""

from functools import partial
from pathlib import Path

import click

from pinch.server.node.runner import run_node
from pinch.server.node.settings import load_node_settings
from pinch.server.storage.server import serve_storage


@click.group()
def command() -> None:
    """Run a storage node."""


@command.command("serve")
@click.argument("node_directory", type=click.Path(path_type=Path))
@click.option(
    "--data-directory", type=click.Path(path_type=Path), required=True, help="Where chunks are stored."
)
def serve_node(node_directory: Path, data_directory: Path) -> None:
    """Run one storage node in the foreground. `pinch node add` creates NODE_DIRECTORY."""
    settings = load_node_settings(node_directory, "storage")
    run_node(settings, data_directory, partial(serve_storage, settings))
