"""Options and steps that `publish`, `export`, `diff` and `verify` share."""

import contextlib
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar

import click
from rich.console import Console
from rich.progress import BarColumn, DownloadColumn, Progress, TimeRemainingColumn, TransferSpeedColumn

from pinch.cli._output import print_resolution
from pinch.common.config import load_client_config
from pinch.common.system.interruption import interrupt_on_sigterm
from pinch.common.transport.client import MetadataClient
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets.fetcher import ChunkFetcher, open_fetcher
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool, get_default_process_count
from pinch.tools.publisher.options import DEFAULT_TIMEOUT_SECONDS
from pinch.tools.publisher.transfer import ProgressCallback
from pinch.worker.ipc.enclosing_run import PinnedReference, find_enclosing_run

T = TypeVar("T")

exclude_option = click.option(
    "--exclude",
    metavar="GLOB",
    multiple=True,
    help="Skip files and directories with this name or, if GLOB has a slash, this path in the version or on "
    "this machine. A path without wildcards must exist.",
)
processes_option = click.option(
    "--processes",
    type=click.IntRange(1, 256),
    help="Transfer processes; each needs up to 400 MiB.  [default: the CPU count, from 4 to 16]",
)
timeout_option = click.option(
    "--timeout",
    type=click.FloatRange(0, min_open=True),
    default=DEFAULT_TIMEOUT_SECONDS,
    show_default=True,
    help="Seconds to wait for an unavailable cluster, or for a repair.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print a JSON object.")


def refuse_empty_path(context: click.Context, parameter: click.Parameter, path: str | None) -> str | None:
    """An unset shell variable must not mean the working directory."""
    if path == "":
        raise click.BadParameter("the path is empty")
    return path


def print_unused_patterns(patterns: list[str]) -> None:
    for pattern in patterns:
        click.echo(f"pinch: --exclude {pattern!r} matches nothing", err=True)


@contextlib.asynccontextmanager
async def open_pinned_version(
    metadata: MetadataClient, pinned: PinnedReference, timeout_seconds: float
) -> AsyncIterator[ChunkFetcher]:
    async with contextlib.AsyncExitStack() as stack:
        with pinned.require_version():
            fetcher = await stack.enter_async_context(
                open_fetcher(metadata, pinned.reference, timeout_seconds)
            )
        print_resolution(pinned.reference, fetcher.version.label)
        yield fetcher


def call_with_version(
    function: Callable[[BatchProcessPool, VersionTree], Awaitable[T]],
    reference: str,
    timeout_seconds: float,
    process_count: int | None = None,
) -> T:
    config = load_client_config()
    pinned = find_enclosing_run().pin_reference(reference, config)
    interrupt_on_sigterm()

    async def call_function(metadata: MetadataClient) -> T:
        pool = BatchProcessPool(config, metadata, process_count or get_default_process_count())
        async with open_pinned_version(metadata, pinned, timeout_seconds) as fetcher:
            return await function(pool, VersionTree(fetcher))

    return call_cluster(call_function, config)


@contextlib.contextmanager
def show_progress() -> Iterator[ProgressCallback]:
    """Show a progress bar if standard error is a terminal."""
    console = Console(stderr=True)
    columns = (BarColumn(), DownloadColumn(True), TransferSpeedColumn(), TimeRemainingColumn())
    with Progress(
        "{task.description}",
        *columns,
        console=console,
        transient=True,
        redirect_stdout=sys.stdout.isatty(),
        disable=not console.is_terminal,
    ) as progress:
        task = progress.add_task("", total=None)

        def report_progress(step: str, done_bytes: int, total_bytes: int) -> None:
            progress.update(task, description=step)
            if done_bytes or total_bytes:
                progress.update(task, completed=done_bytes, total=total_bytes or None)

        yield report_progress
