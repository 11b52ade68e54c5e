"""`pinch save`."""

import os
import shlex
from collections.abc import Callable, Sequence
from functools import partial

import click

from pinch.cli._datasets import (
    exclude_option,
    json_option,
    processes_option,
    refuse_empty_path,
    timeout_option,
)
from pinch.cli._publishing import message_option, publish_and_print, verify_base_option
from pinch.common.config import load_client_config
from pinch.common.errors import UsageError
from pinch.common.transport.tokens import read_token_subject
from pinch.model.protocol import Provenance
from pinch.tools.cluster.administration import call_cluster, parse_dataset_name
from pinch.tools.publisher.derivation import parse_version_path
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.saving.preparation import OutsideChangesError, prepare_save
from pinch.tools.saving.references import scan_references
from pinch.tools.saving.run_directory import describe_writer, open_run_directory
from pinch.tools.saving.selection import escape_path
from pinch.tools.saving.source import RecordedSource
from pinch.tools.saving.writer import SaveWriter

MAX_SUGGESTED_PATH_COUNT = 100
MISSING_PATH_PROBLEM = "name each PATH that is to become exactly what the run has left there"
OVERWRITE_REASON = (
    "--overwrite no longer exists. A save now makes its paths exactly what the run has left, and with "
    "--replace that also removes other tasks' files there"
)


def format_command(
    selector: str, name: str, paths: Sequence[str], into: str | None, replaces: bool, exclude: Sequence[str]
) -> str:
    words = ["pinch", "save", selector, name, *paths, *(["--into", into] if into is not None else [])]
    return shlex.join(words + ["--replace"] * replaces + [f"--exclude={pattern}" for pattern in exclude])


def format_paths(paths: list[bytes]) -> list[str]:
    """Return PATH arguments. Their directories would be shorter, but may have other tasks' results."""
    if len(paths) > MAX_SUGGESTED_PATH_COUNT:
        return ["PATTERN..."]
    return ["./" * path.startswith(b"-") + os.fsdecode(escape_path(path) or b".") for path in paths]


def describe_choice(error: OutsideChangesError, suggest: Callable[[list[str]], str]) -> str:
    """Only the user knows whether a directory is one result, so both commands are printed."""
    text = "If a directory is one result, such as a whole array, name it, so that no stale file stays there"
    if error.paths != error.file_paths:
        text += f": {suggest(format_paths(error.paths))}"
    return (
        f"{text}\nIf other tasks write to the same directories, name only this run's files. "
        f"Run: {suggest(format_paths(error.file_paths))}"
    )


@click.command()
@click.argument("selector", metavar="RUN", callback=refuse_empty_path)
@click.argument("name")
@click.argument("paths", metavar="[PATH]...", nargs=-1)
@click.option("--into", metavar="DIRECTORY", help="Make this directory of NAME exactly the run's {results}.")
@click.option(
    "--replace",
    "replaces",
    is_flag=True,
    help="Discard what the dataset has gained or lost there since the run's version.",
)
@click.option("--overwrite", "overwrites", is_flag=True, hidden=True)
@click.option("--from", "source_directory", hidden=True)
@verify_base_option
@message_option
@exclude_option
@processes_option
@timeout_option
@json_option
def command(
    selector: str,
    name: str,
    paths: tuple[str, ...],
    into: str | None,
    replaces: bool,
    overwrites: bool,
    source_directory: str | None,
    verify_base: bool,
    message: str,
    exclude: tuple[str, ...],
    processes: int | None,
    timeout: float,
    as_json: bool,
) -> None:
    """Save a successful run's results in the dataset NAME, and print NAME@VERSION.

    Each PATH becomes exactly what the run left there under {data}, deletions included. It is a file, a
    directory, a quoted pattern or ".". Nothing else changes. --into saves the run's {results} instead.

    RUN is its output or results directory, a file from `pinch run --report`, or the start of an ID from
    `pinch runs`. Every reader of NAME can see the run's input versions and command.
    """
    name = parse_dataset_name(name)
    suggest = partial(format_command, name=name, replaces=replaces or overwrites, exclude=exclude)
    reason = f"{OVERWRITE_REASON}. " * overwrites
    if source_directory is not None:
        raise UsageError(
            f"{reason}--from no longer exists, since only a run's record shows which files are its results. "
            f"Run the analysis with: pinch run --results-directory {shlex.quote(source_directory)} ... "
            f"Then run: {suggest(source_directory, paths=(), into=into or 'DIRECTORY')}"
        )
    if paths and into is not None:
        raise UsageError("pass either PATH, for writes under {data}, or --into, for {results}, but not both")
    if overwrites and (paths or into is not None):
        raise UsageError(f"{reason}Run: {suggest(selector, paths=paths, into=into)}")
    prefix = b"" if into is None else parse_version_path(into, "--into")
    patterns = [parse_version_path(path, "PATH") for path in paths] if into is None else [escape_path(prefix)]
    # Without PATH and --into, the command only looks for the paths to suggest.
    with open_run_directory(selector, into is not None, replaces or not patterns) as directory:
        if directory.state is None and into is None:
            raise UsageError(
                f"{reason}{directory.path} has a run's {{results}}, which need a directory in {name}. "
                f"Run: {suggest(selector, paths=(), into='DIRECTORY')}"
            )
        if directory.state and into is not None:
            raise UsageError(
                f"--into saves {{results}}, but {directory.path} has what a run wrote under {{data}}. "
                "Have the run write to {results}, or run: "
                f"{suggest(selector, paths=['PATH...'], into=None)}"
            )
        source = RecordedSource(directory, patterns, exclude, prefix)
        references = scan_references(source)
        try:
            plan = call_cluster(partial(prepare_save, source, references, name, replaces, timeout))
        except OutsideChangesError as error:
            problem = f"{error}: name or exclude each" if patterns else MISSING_PATH_PROBLEM
            choice = describe_choice(error, lambda more: suggest(selector, paths=[*paths, *more], into=None))
            raise UsageError(f"{reason}{problem}.\n{choice}") from None
        if not patterns:
            raise UsageError(
                f"{reason}{MISSING_PATH_PROBLEM}. The run has changed nothing that is not excluded"
            )
        writer = describe_writer(directory, read_token_subject(load_client_config().token))
        options = PublishOptions(
            provenance=Provenance(writer.inputs, writer.command),
            message=message,
            verifies_base=verify_base,
            process_count=processes,
            timeout_seconds=timeout,
            create_writer=lambda database, metadata: SaveWriter(plan, writer, database),
            origin_digest=directory.run.manifest_digest if plan.has_origin else "",
        )
        publish_and_print(source, name, options, as_json)
