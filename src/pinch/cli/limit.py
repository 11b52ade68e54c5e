"""`pinch limit`."""

import click

from pinch.common.errors import NotFoundError
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.messages import Done, SetLimit


@click.command()
@click.argument("run")
@click.argument("max_fetch", metavar="SIZE|PERCENT")
def command(run: str, max_fetch: str) -> None:
    """Change --max-fetch of a job that is running on this machine. A stalled job prints its RUN."""
    try:
        Channel(run).call(SetLimit(max_fetch), Done)
    except AgentLostError:
        raise NotFoundError(f"this user has no run {run!r} on this machine") from None
