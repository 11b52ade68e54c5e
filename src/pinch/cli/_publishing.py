"""Options and output that `publish` and `save` share."""

import contextlib
import dataclasses
import os
import time

import click

from pinch.cli._datasets import (
    print_unused_patterns,
    show_progress,
)
from pinch.cli._output import print_json, quote_path, summarize_paths
from pinch.common.config import load_client_config
from pinch.common.system.interruption import interrupt_on_sigterm
from pinch.common.system.notices import print_notice
from pinch.model.names import format_size
from pinch.model.protocol import MAX_MESSAGE_CHARACTERS
from pinch.tools.publisher.options import PublishOptions, PublishResult
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.publish import publish_source
from pinch.tools.publisher.source import PublishSource
from pinch.worker.ipc.enclosing_run import find_enclosing_run

into_option = click.option(
    "--into", metavar="PATH", help="Add the files below this directory of the version."
)
verify_base_option = click.option(
    "--verify-base",
    is_flag=True,
    help="First have the nodes hash the whole dataset, as the scrub does. That takes hours for terabytes.",
)
overwrite_option = click.option(
    "--overwrite", is_flag=True, help="Replace the latest version's files that have other content."
)


def check_message(context: click.Context, parameter: click.Parameter, text: str) -> str:
    if len(text) > MAX_MESSAGE_CHARACTERS or not text.replace("\n", "").isprintable():
        raise click.BadParameter(
            f"expected up to {MAX_MESSAGE_CHARACTERS} printable characters and line breaks"
        )
    return text


message_option = click.option(
    "-m",
    "--message",
    metavar="TEXT",
    default="",
    callback=check_message,
    help="Describe the version, for `pinch versions`.",
)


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


def print_skipped_paths(source: PathFilter) -> None:
    if paths := source.first_excluded_paths:
        rest = f" and {source.excluded_count - len(paths)} more" * (source.excluded_count > len(paths))
        print_notice(f"excluded {', '.join(map(quote_path, paths))}{rest}")
    if paths := sorted(source.skipped_repositories):
        print_notice(f"skipped {summarize_paths(paths)} (see --include-git)")
    if paths := sorted(source.skipped_state):
        print_notice(f"skipped Pinch's own state in {summarize_paths(paths)}")


def publish_and_print(
    source: PublishSource, name: str, options: PublishOptions, as_json: bool
) -> PublishResult:
    config = load_client_config()
    interrupt_on_sigterm()
    started_at = time.monotonic()

    unused_patterns: list[str] = []

    enclosing_run, check_source = find_enclosing_run(), options.check_commit

    def check_commit() -> None:
        enclosing_run.check_failure()
        check_source()

    def report_unused_patterns(patterns: list[str]) -> None:
        unused_patterns.extend(patterns)
        print_unused_patterns(patterns)

    def print_result(result: PublishResult) -> None:
        version, previous, path_filter = result.version, result.previous_version, result.path_filter
        progress_bar.close()
        print_skipped_paths(path_filter)
        if result.damaged_paths:
            print_notice(f"removed for a lost chunk: {summarize_paths(result.damaged_paths)}")
        if result.is_new:
            print_notice(f"{describe_changes(result)}")
        print_notice(
            f"{'published' if result.is_new else 'already published as'} {version.label}: "
            f"{version.file_count} files, {format_size(version.size)}; "
            f"uploaded {format_size(result.uploaded_bytes)} in {time.monotonic() - started_at:.1f} s"
        )
        if as_json:
            print_json(
                {
                    "version": version.label,
                    "manifest_digest": version.manifest_digest,
                    "size": version.size,
                    "file_count": version.file_count,
                    "is_new": result.is_new,
                    "read_bytes": result.read_bytes,
                    "uploaded_bytes": result.uploaded_bytes,
                    "previous_version": previous and previous.label,
                    "changes": result.changes and dataclasses.asdict(result.changes),
                    "damaged_paths": list(map(quote_path, result.damaged_paths)),
                    "excluded_count": path_filter.excluded_count,
                    "unused_patterns": [quote_path(os.fsencode(pattern)) for pattern in unused_patterns],
                    "skipped_repositories": list(map(quote_path, sorted(path_filter.skipped_repositories))),
                }
            )
        else:
            click.echo(version.label)

    with contextlib.ExitStack() as progress_bar:
        options = options._replace(
            check_commit=check_commit,
            report_progress=progress_bar.enter_context(show_progress()),
            report_unused_patterns=report_unused_patterns,
            acknowledge=print_result,
        )
        return publish_source(config, source, name, options)
