"""`pinch demo`."""

import signal
import tempfile
from pathlib import Path

import click


@click.command()
def command() -> None:
    """Start a throwaway cluster, publish, run an analysis twice, compare with the local copy, and clean up.

    It needs about 1.2 GiB in the temporary directory.
    """
    from pinch.demo.steps import run_demo

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="pinch-demo-") as directory:
        run_demo(Path(directory))
