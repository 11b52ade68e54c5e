"""`pinch verify`."""

import contextlib
import os
import sys
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, get_args

import click

from pinch.cli._datasets import (
    call_with_version,
    exclude_option,
    json_option,
    print_unused_patterns,
    processes_option,
    show_progress,
    timeout_option,
)
from pinch.cli._output import RecordPrinter, quote_path, summarize_paths
from pinch.cli._urls import DirectoryOrBucketType, is_bucket_url
from pinch.common.errors import UsageError
from pinch.model.manifest import join_path
from pinch.model.names import format_size, parse_location
from pinch.tools.datasets.bucket import BucketSelection, compare_bucket, create_bucket_selection
from pinch.tools.datasets.directory import (
    ExportScope,
    FileState,
    check_exclusions,
    compare_directory,
    convert_os_errors,
    create_selection,
)
from pinch.tools.datasets.extra_paths import iterate_extra_paths, list_mount_points
from pinch.tools.datasets.replicas import Problem, ProblemKind, verify_replicas
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME, OutputError, list_partial_paths
from pinch.tools.publisher.exclusions import Exclusions, iterate_ancestors
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.tools.publisher.transfer import ProgressCallback
from pinch.worker.outputs.record import RESULTS_RECORD_NAME


class CheckResult(NamedTuple):
    exit_status: int
    message: str
    fields: dict[str, object]  # For --json.


async def print_bad_replicas(
    root: bytes, exclusions: Exclusions, printer: RecordPrinter, pool: BatchProcessPool, tree: VersionTree
) -> CheckResult:
    counts = dict.fromkeys(get_args(ProblemKind), 0)

    def print_problem(problem: Problem) -> None:
        kind, node, digest, path, chunk_index = problem
        counts[kind] += 1
        subject = "a manifest page" if path is None else f"chunk {chunk_index} of {quote_path(path)}"
        printer.print_record(
            f"{kind:<7}  {node or 'all nodes'}  {digest.hex()}  {subject}",
            {
                "problem": kind,
                "node": node,
                "digest": digest.hex(),
                "path": None if path is None else os.fsdecode(path),
                "chunk_index": None if path is None else chunk_index,
            },
        )

    with show_progress() as report_progress:
        report = await verify_replicas(
            pool.metadata, tree, root, exclusions.is_excluded, print_problem, report_progress
        )
    label = tree.version.label
    message = f"{label}: checked {report.replica_count} replicas, {format_size(report.replica_bytes)}: "
    message += f"{counts['damaged']} damaged, {counts['missing']} missing"
    if counts["lost"]:
        message += f"; {counts['lost']} chunk(s) have no valid replica: publish their source again"
    elif any(counts.values()):
        message += "; repair has started"
    for name, error in report.unchecked_nodes.items():
        message += f"\npinch: {name} was not checked: {error}"
    if report.is_on_one_machine:
        message += "\npinch: the storage nodes are on one machine, which holds all replicas of every chunk"
    exit_status = os.EX_UNAVAILABLE if counts["lost"] or report.unchecked_nodes else int(any(counts.values()))
    return CheckResult(exit_status, message, {"version": label, "counts": counts, **report._asdict()})


# It gets a path, and its state, which is None for what a publish skips.
DifferenceCallback = Callable[[bytes, FileState | None], None]


async def find_directory_differences(
    pool: BatchProcessPool,
    selection: ExportScope,
    record: DifferenceCallback,
    report_progress: ProgressCallback,
) -> None:
    mount_points = list_mount_points(selection.directory.path)

    def is_disposable_state(path: bytes) -> bool:
        """An output directory's state may have the only copy of a patch."""
        parent, name = os.path.split(selection.directory.get_local_path(path))
        if os.fsdecode(name) == RESULTS_RECORD_NAME:
            return True
        with contextlib.suppress(OutputError):
            return name == OVERLAY_NAME and not list_partial_paths(parent)
        return False

    def record_state(path: bytes, state: FileState) -> None:
        if state != FileState.EXTRA:
            record(path, state)
        elif any(iterate_extra_paths(selection, path, mount_points)):
            record(path, None if is_git_repository(path) or is_disposable_state(path) else state)

    await compare_directory(pool, selection, True, record_state, report_progress)
    if selection.root != (base := selection.directory.base):  # The root is a file.
        with convert_os_errors("list", selection.directory.path):
            paths = {join_path(base, name) for name in os.listdir(selection.directory.path)}
        for path in sorted(paths - {selection.root}):
            record_state(path, FileState.EXTRA)


async def find_bucket_differences(
    pool: BatchProcessPool,
    target: BucketSelection,
    record: DifferenceCallback,
    report_progress: ProgressCallback,
) -> None:
    repositories: set[bytes] = set()
    for object_path, state in sorted((await compare_bucket(pool, target, report_progress)).items()):
        path = target.get_version_path(object_path)
        if state == FileState.EXTRA and (paths := set(filter(is_git_repository, iterate_ancestors(path)))):
            repositories |= paths
        else:
            record(path, state)
    for path in sorted(repositories):
        record(path, None)


async def print_differences(
    directory: str,
    selection: ExportScope,
    printer: RecordPrinter,
    find_differences: Callable[[DifferenceCallback, ProgressCallback], Awaitable[None]],
) -> CheckResult:
    counts = {state.name.lower(): 0 for state in FileState if state != FileState.EQUAL}
    skipped_repositories: list[bytes] = []
    tree = selection.tree

    def print_difference(path: bytes, state: FileState | None) -> None:
        if state is None:
            skipped_repositories.append(path)
        elif state != FileState.EQUAL:
            kind = state.name.lower()
            counts[kind] += 1
            printer.print_record(
                f"{kind:<8}  {quote_path(path)}", {"difference": kind, "path": os.fsdecode(path)}
            )

    with show_progress() as report_progress:
        await find_differences(print_difference, report_progress)
    print_unused_patterns(selection.exclusions.check_unused_patterns(directory))
    is_equal = sum(counts.values()) == counts["metadata"]
    if skipped_repositories:
        click.echo(f"pinch: the version has no copy of {summarize_paths(skipped_repositories)}", err=True)
    return CheckResult(
        int(not is_equal),
        f"the content of {quote_path(os.fsencode(directory))} {'equals' if is_equal else 'differs from'} "
        f"{tree.version.label}: {', '.join(f'{count} {kind}' for kind, count in counts.items())}",
        {
            "version": tree.version.label,
            "is_equal": is_equal,
            "counts": counts,
            "skipped_repositories": list(map(quote_path, skipped_repositories)),
        },
    )


@click.command()
@click.argument("location", metavar="NAME[@VERSION][/PATH]")
@click.argument(
    "directory", type=DirectoryOrBucketType(click.Path(exists=True, file_okay=False)), required=False
)
@click.option("--skip-replicas", is_flag=True, help="Only compare DIRECTORY. Not enough before deleting it.")
@exclude_option
@processes_option
@timeout_option
@json_option
def command(
    location: str,
    directory: str | None,
    skip_replicas: bool,
    exclude: tuple[str, ...],
    processes: int | None,
    timeout: float,
    as_json: bool,
) -> None:
    """Hash every replica of a version on its node, and compare DIRECTORY with the version.

    DIRECTORY may be s3://BUCKET/PREFIX. Exits with status 1 if a replica is bad, which starts its repair, or
    if the content of DIRECTORY differs, and with 69 if a chunk is lost or a node could not be checked.
    """
    reference, root = parse_location(location)
    if skip_replicas and directory is None:
        raise UsageError("--skip-replicas needs a DIRECTORY: nothing else would be verified")
    printer = RecordPrinter("problems" if directory is None else "differences", as_json)

    async def verify_version(pool: BatchProcessPool, tree: VersionTree) -> CheckResult:
        if directory is None:
            exclusions = Exclusions(exclude, base=root)
            await check_exclusions(tree, exclusions)
            outcome = await print_bad_replicas(root, exclusions, printer, pool, tree)
            print_unused_patterns(exclusions.check_unused_patterns(tree.version.label))
            return outcome
        if is_bucket_url(directory):
            target = await create_bucket_selection(tree, root, exclude, directory)
            selection, find_differences = target.selection, partial(find_bucket_differences, pool, target)
        else:
            selection = await create_selection(
                tree, root, exclude, os.fsencode(directory), follows_symlinks=True
            )
            find_differences = partial(find_directory_differences, pool, selection)
        local = await print_differences(directory, selection, printer, find_differences)
        if skip_replicas:
            return local
        printer.start_next_list("problems")
        replicas = await print_bad_replicas(selection.root, selection.exclusions, printer, pool, tree)
        message = f"{local.message}\npinch: {replicas.message}"
        if replicas.exit_status:
            message += f"\npinch: do not delete {quote_path(os.fsencode(directory))} until this check passes"
        exit_status = max(local.exit_status, replicas.exit_status)
        return CheckResult(exit_status, message, {**local.fields, "replicas": replicas.fields})

    outcome = call_with_version(verify_version, reference, timeout, processes)
    printer.print_summary(outcome.message, outcome.fields)
    sys.exit(outcome.exit_status)
