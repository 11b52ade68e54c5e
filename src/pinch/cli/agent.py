"""`pinch agent`."""

import os
import socket

import click
import msgspec

from pinch.common.errors import UnavailableError, UsageError
from pinch.model.names import format_size, parse_size
from pinch.worker.ipc.messages import Done
from pinch.worker.shared_agent.address import connect_to_shared_agent
from pinch.worker.shared_agent.protocol import GetStatus, Status, StatusReply, Stop, call_shared_agent


@click.group()
def command() -> None:
    """Share one cache budget and one disk cache among this user's runs on this machine."""


@command.command("serve")
@click.option(
    "--cache-budget",
    metavar="SIZE",
    help="Limit on memory and scratch disk for all runs together. [default: as for `pinch run`]",
)
@click.option(
    "--max-runs",
    type=click.IntRange(1, 256),
    help="Runs at a time. Each has an equal share of the memory. [default: 4 to 32, by the memory]",
)
@click.option("--detach", is_flag=True, help="Return when ready, and serve in the background.")
def serve_runs(cache_budget: str | None, max_runs: int | None, detach: bool) -> None:
    """Start the shared agent. Runs that give no cache budget of their own then use it."""
    from pinch.worker.shared_agent.job_process import find_job_pid
    from pinch.worker.shared_agent.supervisor import SharedAgent

    if detach and find_job_pid() == os.getpid():
        raise UsageError(
            "with --detach, the agent would exit at once, because no other process on this node represents "
            "its batch job: start it in the job's script, or use `srun pinch agent serve &`"
        )
    supervisor = SharedAgent(None if cache_budget is None else parse_size(cache_budget), max_runs)
    if detach and os.fork():
        os._exit(0)
    if detach:
        os.setsid()
        null_descriptor = os.open(os.devnull, os.O_RDWR)
        for descriptor in range(3):
            os.dup2(null_descriptor, descriptor)
    else:
        click.echo(format_status(supervisor.get_status()))
    os.chdir("/")
    supervisor.serve_clients()


@command.command("status")
@click.option("--json", "as_json", is_flag=True, help="Print a JSON object.")
def print_status(as_json: bool) -> None:
    """Show the budget, the cache and the active runs. The exit status is 69 if no agent is running."""
    status = call_shared_agent(require_connection(), GetStatus(), StatusReply).status
    click.echo(msgspec.json.encode(status) if as_json else format_status(status))


@command.command("stop")
@click.option("--force", is_flag=True, help="Stop even if runs are active. They exit with status 69.")
def stop_agent(force: bool) -> None:
    """Stop the shared agent and release its cache."""
    call_shared_agent(require_connection(), Stop(force), Done)


def require_connection() -> socket.socket:
    if (connection := connect_to_shared_agent()) is None:
        raise UnavailableError("no shared agent is running for this user, job and PINCH_CACHE_DIR")
    return connection


def format_status(status: Status) -> str:
    lines = [
        f"shared agent: pid {status.pid}, budget {format_size(status.cache_budget_bytes)}",
        f"disk cache: {format_size(status.cached_bytes)} of {format_size(status.disk_bytes)} "
        f"in {status.cache_directory}",
        f"runs: {len(status.runs)} of {status.max_run_count}, "
        f"each with {format_size(status.run_memory_bytes)} of memory",
        *(f"  {run.address}  {run.reference or '-'}  pid {run.owner_pid}" for run in status.runs),
    ]
    return "\n".join(lines)
