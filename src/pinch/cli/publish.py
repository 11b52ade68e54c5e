"""`pinch publish`."""

import contextlib
import time
from pathlib import Path

import click

from pinch.cli._datasets import (
    exclude_option,
    json_option,
    processes_option,
    refuse_empty_path,
    show_progress,
    timeout_option,
)
from pinch.cli._output import print_json, quote_path, summarize_paths
from pinch.common.config import load_client_config
from pinch.common.system.interruption import interrupt_on_sigterm
from pinch.model.names import format_size
from pinch.tools.publisher.publish import PublishResult, publish_directory


@click.command()
@click.argument("source_directory", type=click.Path(), callback=refuse_empty_path)
@click.argument("name")
@exclude_option
@click.option(
    "--include-git", is_flag=True, help="Also publish each .git, with its history and any credentials in it."
)
@processes_option
@timeout_option
@json_option
def command(
    source_directory: str,
    name: str,
    exclude: tuple[str, ...],
    include_git: bool,
    processes: int | None,
    timeout: float,
    as_json: bool,
) -> None:
    """Publish SOURCE_DIRECTORY as the next version of the dataset NAME, and print NAME@VERSION.

    Only chunks that the dataset lacks are uploaded, so running the command again resumes it. A tree that
    equals the latest version creates no new one.
    """
    config = load_client_config()
    interrupt_on_sigterm()
    started_at = time.monotonic()

    def print_result(result: PublishResult) -> None:
        version = result.version
        progress_bar.close()
        if paths := result.skipped_repositories:
            click.echo(f"pinch: skipped {summarize_paths(paths)} (see --include-git)", err=True)
        click.echo(
            f"pinch: {'published' if result.is_new else 'already published as'} {version.label}: "
            f"{version.file_count} files, {format_size(version.size)}; "
            f"uploaded {format_size(result.uploaded_bytes)} in {time.monotonic() - started_at:.1f} s",
            err=True,
        )
        if as_json:
            print_json(
                {
                    "version": version.label,
                    "manifest_digest": version.manifest_digest,
                    "size": version.size,
                    "file_count": version.file_count,
                    "is_new": result.is_new,
                    "uploaded_bytes": result.uploaded_bytes,
                    "skipped_repositories": list(map(quote_path, result.skipped_repositories)),
                }
            )
        else:
            click.echo(version.label)

    with contextlib.ExitStack() as progress_bar:
        publish_directory(
            config,
            Path(source_directory),
            name,
            exclude_patterns=exclude,
            includes_git=include_git,
            process_count=processes,
            timeout_seconds=timeout,
            report_progress=progress_bar.enter_context(show_progress()),
            acknowledge=print_result,
        )
