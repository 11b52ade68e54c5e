"""`pinch publish`."""

import contextlib
import dataclasses
import os
import time
from pathlib import Path

import click

from pinch.cli._datasets import (
    exclude_option,
    json_option,
    print_unused_patterns,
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
from pinch.tools.publisher.source_filter import SourceFilter
from pinch.worker.ipc.enclosing_run import find_enclosing_run


def describe_changes(result: PublishResult) -> str:
    changes, previous = result.changes, result.previous_version
    if changes is None:
        return "the changes are unknown: the previous version's manifest is unavailable"
    return (
        f"{f'compared with {previous.label}' if previous else 'first version'}: "
        f"{changes.added_count} added ({format_size(changes.added_bytes)}), "
        f"{changes.modified_count} modified ({format_size(changes.modified_bytes)}), "
        f"{changes.removed_count} removed ({format_size(changes.removed_bytes)})"
        + f", {changes.metadata_count} with another mode or time" * bool(changes.metadata_count)
        + f"; {changes.directory_count} directories changed" * bool(changes.directory_count)
    )


def print_skipped_paths(source: SourceFilter) -> None:
    if paths := source.first_excluded_paths:
        rest = f" and {source.excluded_count - len(paths)} more" * (source.excluded_count > len(paths))
        click.echo(f"pinch: excluded {', '.join(map(quote_path, paths))}{rest}", err=True)
    if paths := sorted(source.skipped_repositories):
        click.echo(f"pinch: skipped {summarize_paths(paths)} (see --include-git)", err=True)
    if paths := sorted(source.skipped_state):
        click.echo(f"pinch: skipped Pinch's own state in {summarize_paths(paths)}", err=True)


@click.command()
@click.argument("source_directory", type=click.Path(), callback=refuse_empty_path)
@click.argument("name")
@exclude_option
@click.option(
    "--include-git", is_flag=True, help="Also publish each .git, with its history and any credentials in it."
)
@click.option(
    "--allow-removal",
    is_flag=True,
    help="Publish even if most of the latest version's files or bytes are gone.",
)
@click.option(
    "--allow-hard-links", is_flag=True, help="Also publish files that are hard links to excluded ones."
)
@processes_option
@timeout_option
@json_option
def command(
    source_directory: str,
    name: str,
    exclude: tuple[str, ...],
    include_git: bool,
    allow_removal: bool,
    allow_hard_links: bool,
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

    unused_patterns: list[str] = []

    def report_unused_patterns(patterns: list[str]) -> None:
        unused_patterns.extend(patterns)
        print_unused_patterns(patterns)

    def print_result(result: PublishResult) -> None:
        version, previous, source = result.version, result.previous_version, result.source_filter
        progress_bar.close()
        print_skipped_paths(source)
        if result.is_new:
            click.echo(f"pinch: {describe_changes(result)}", err=True)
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
                    "previous_version": previous and previous.label,
                    "changes": result.changes and dataclasses.asdict(result.changes),
                    "excluded_count": source.excluded_count,
                    "unused_patterns": [quote_path(os.fsencode(pattern)) for pattern in unused_patterns],
                    "skipped_repositories": list(map(quote_path, sorted(source.skipped_repositories))),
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
            allows_removal=allow_removal,
            allows_hard_links=allow_hard_links,
            check_commit=find_enclosing_run().check_failure,
            process_count=processes,
            timeout_seconds=timeout,
            report_progress=progress_bar.enter_context(show_progress()),
            report_unused_patterns=report_unused_patterns,
            acknowledge=print_result,
        )
