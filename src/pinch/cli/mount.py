"""`pinch mount`."""

import contextlib
import fcntl
import math
import os
import signal
import socket
import sys
import time

import click

from pinch.agent.identity import create_trace_query
from pinch.agent.settings import AgentSettings
from pinch.config import load_client_config
from pinch.ipc.channel import Channel, finish_agent
from pinch.ipc.messages import OpenedVersion, OpenVersion
from pinch.launcher.children import start_agent
from pinch.model.names import parse_reference, parse_size
from pinch.mount.process import Mount
from pinch.reports.history import record_run
from pinch.scheduler.limit import resolve_max_fetch


@click.command()
@click.argument("reference", metavar="NAME[@VERSION]")
@click.argument("directory")
@click.option("--cache-budget", metavar="SIZE", help="Limit on the cache, as for `pinch run`.")
@click.option(
    "--max-fetch", metavar="SIZE|PERCENT", help="Limit on the distinct data read, as for `pinch run`."
)
@click.option(
    "--output-directory",
    metavar="DIRECTORY",
    help="Keep what is written here. [default: a new ./pinch-output-*, if anything is written]",
)
def command(
    reference: str,
    directory: str,
    cache_budget: str | None,
    max_fetch: str | None,
    output_directory: str | None,
) -> None:
    """Mount one version on DIRECTORY, which must be empty or absent, until Ctrl-C or SIGTERM.

    Prints the version once it is mounted. A read of unavailable data waits, and its chunk is logged.
    """
    started_at = time.time()
    parse_reference(reference)
    resolve_max_fetch(max_fetch, 0, 0)
    budget_bytes = None if cache_budget is None else parse_size(cache_budget)
    words = ["pinch mount", directory]
    # Sessions are never identical runs, so one that reached --max-fetch must not get the next refused.
    query = create_trace_query([*words, os.urandom(8).hex()])
    settings = AgentSettings(load_client_config(), query, budget_bytes, max_fetch, math.inf)
    with contextlib.ExitStack() as stack:
        agent, address = start_agent(settings, reference)
        stack.callback(agent.stop)
        mount = Mount(address, directory, output_directory, is_standalone=True)
        stack.callback(mount.close)
        channel = Channel(address)
        channel.close_descriptors()
        version = channel.call(OpenVersion(reference), OpenedVersion).version
        mount.serve(version)
        wait_for_signal(version.label, agent.connection)
        mount.close()
        report = finish_agent(address, 0)
    report.version, report.manifest_digest = version.label, version.manifest_digest
    mount.update_report(report)
    click.echo(report.format_summary(), err=True)
    record_run(report, words, started_at)
    sys.exit(report.exit_status)


def wait_for_signal(ready_line: str, agent_connection: socket.socket) -> None:
    """Return on a request to stop, or once the agent or the mount server has exited."""
    awaited_signals = {signal.SIGCHLD, signal.SIGINT, signal.SIGTERM, signal.SIGIO}
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # As under nohup.
        awaited_signals.add(signal.SIGHUP)
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited_signals)
    # A shared agent is no child, so its exit shows only on the connection.
    fcntl.fcntl(agent_connection, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(agent_connection, fcntl.F_SETFL, os.O_ASYNC)
    click.echo(ready_line)
    while not os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if signal.sigwait(awaited_signals) != signal.SIGCHLD:
            return
