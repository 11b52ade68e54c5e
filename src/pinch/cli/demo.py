"""`pinch demo`."""

import tempfile
from pathlib import Path

import click

from pinch.common.system.interruption import interrupt_on_sigterm


@click.command()
def command() -> None:
    """Try Pinch on a throwaway cluster.

    It publishes a dataset, runs an analysis twice, compares with the local copy, and cleans up. It needs
    about 1.2 GiB in the temporary directory.
    """
    from pinch.tools.demo.steps import run_demo

    interrupt_on_sigterm()
    with tempfile.TemporaryDirectory(prefix="pinch-demo-") as directory:
        run_demo(Path(directory))
