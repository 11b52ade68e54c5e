"""`pinch publish`."""

import signal
import time
from pathlib import Path

import click
from rich.console import Console
from rich.progress import BarColumn, DownloadColumn, Progress, TimeRemainingColumn, TransferSpeedColumn

from pinch.config import load_client_config
from pinch.model.names import format_size
from pinch.publisher.publish import DEFAULT_TIMEOUT_SECONDS, PublishResult, publish_directory


@click.command()
@click.argument("source_directory", type=click.Path(path_type=Path))
@click.argument("name")
@click.option(
    "--processes",
    type=click.IntRange(1, 256),
    help="Upload processes; each needs about 150 MiB.  [default: the CPU count, from 4 to 16]",
)
@click.option(
    "--timeout",
    type=click.FloatRange(0),
    default=DEFAULT_TIMEOUT_SECONDS,
    show_default=True,
    help="Seconds to retry while the cluster cannot store data.",
)
def command(source_directory: Path, name: str, processes: int | None, timeout: float) -> None:
    """Publish SOURCE_DIRECTORY as the next version of the dataset NAME, and print NAME@VERSION.

    Only chunks that the dataset lacks are uploaded, so running the command again resumes it. A tree that
    equals the latest version creates no new one.
    """
    config = load_client_config()
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    started_at = time.monotonic()
    console = Console(stderr=True)
    columns = (
        "{task.description}",
        BarColumn(),
        DownloadColumn(True),
        TransferSpeedColumn(),
        TimeRemainingColumn(),
    )
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task("", total=None)

        def report_progress(step: str, done_bytes: int, total_bytes: int) -> None:
            progress.update(task, description=step)
            if total_bytes:
                progress.update(task, completed=done_bytes, total=total_bytes)

        def print_result(result: PublishResult) -> None:
            version = result.version
            progress.stop()
            click.echo(
                f"pinch: {'published' if result.is_new else 'already published as'} {version.label}: "
                f"{version.file_count} files, {format_size(version.size)}; "
                f"uploaded {format_size(result.uploaded_bytes)} in {time.monotonic() - started_at:.1f} s",
                err=True,
            )
            click.echo(version.label)

        publish_directory(
            config,
            source_directory,
            name,
            process_count=processes,
            timeout_seconds=timeout,
            report_progress=report_progress,
            acknowledge=print_result,
        )
