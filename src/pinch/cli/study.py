"""`pinch study`."""

import sqlite3
from collections import Counter
from functools import partial
from typing import get_args

import click
import msgspec

from pinch.cli._datasets import json_option, timeout_option
from pinch.cli._output import print_json, print_resolution, print_table
from pinch.cli._publishing import message_option, publish_and_print
from pinch.common.config import load_client_config
from pinch.common.errors import NotFoundError, UsageError
from pinch.common.system.notices import print_notice
from pinch.common.transport.client import MetadataClient
from pinch.model.studies import MAX_DISCARD_COUNT, Study, Task, TaskState
from pinch.tools.cluster.administration import call_cluster, parse_dataset_name
from pinch.tools.publisher.local_source import EmptySource
from pinch.tools.publisher.options import DEFAULT_TIMEOUT_SECONDS, PublishOptions
from pinch.tools.studies.commit import CommitOptions, StudyWriter, prepare_commit
from pinch.tools.studies.dependencies import find_stale_tasks
from pinch.tools.studies.results import fetch_study, load_latest_inputs
from pinch.worker.reports.formatting import escape_unprintable, format_time

name_argument = click.argument("name", callback=lambda context, parameter, text: parse_dataset_name(text))


@click.group()
def command() -> None:
    """Watch, commit and discard the tasks of `pinch run --study`."""


def load_study(name: str, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Study:
    return call_cluster(lambda metadata: fetch_study(metadata, parse_dataset_name(name), timeout_seconds))


def describe_task(task: Task) -> dict[str, object]:
    record = task.record
    return {
        "name": task.name,
        "state": task.state,
        "attempt": record.attempt_number,
        "user": record.user,
        "machine": record.machine,
        "started_at": record.started_at,
        "outcome": record.outcome and msgspec.structs.asdict(record.outcome),
        "has_uncommitted_result": task.pending_result is not None,
    }


def create_row(task: Task) -> list[object]:
    record, outcome = task.record, task.record.outcome
    failure = escape_unprintable(f"{outcome.exit_status} {outcome.failure}") if outcome else ""
    machine = escape_unprintable(record.machine)
    return [task.name, task.state, record.attempt_number, format_time(record.started_at), machine, failure]


@command.command("status")
@name_argument
@timeout_option
@json_option
def print_status(name: str, timeout: float, as_json: bool) -> None:
    """Count the tasks by the state of their newest attempts, and list the failed and lost ones."""
    study = load_study(name, timeout)
    counts = dict.fromkeys(get_args(TaskState), 0) | Counter(task.state for task in study.tasks)
    pending_count = sum(task.pending_result is not None for task in study.tasks)
    last_commit = f"{name}@{study.state.committed_number}" if study.state.committed_number else None
    if as_json:
        summary = {"counts": counts, "uncommitted_count": pending_count, "last_commit": last_commit}
        print_json({"study": name, **summary, "tasks": list(map(describe_task, study.tasks))})
        return
    click.echo(f"{name}: {', '.join(f'{count} {state}' for state, count in counts.items())}")
    click.echo(f"{pending_count} uncommitted result(s); last commit: {last_commit or 'none'}")
    if rows := [create_row(task) for task in study.tasks if task.state in ("failed", "lost")]:
        print_table(("TASK", "STATE", "ATTEMPT", "STARTED", "MACHINE", "STATUS"), rows)


@command.command("tasks")
@name_argument
@click.option("--failed", is_flag=True, help="Only the failed and the lost tasks.")
@click.option(
    "--stale-on",
    "reference",
    metavar="NAME@VERSION",
    help="Only the tasks whose latest result may depend on a path that differs in this version of an input.",
)
@click.option(
    "--explain", is_flag=True, help="Follow each name with a tab, and its state or why it is stale."
)
@timeout_option
def list_tasks(name: str, failed: bool, reference: str | None, explain: bool, timeout: float) -> None:
    """Print the names of tasks, one on a line. With both filters, print those that match either."""

    async def select_tasks(metadata: MetadataClient) -> dict[str, str]:
        study = await fetch_study(metadata, name, timeout)
        states = ("failed", "lost") if failed else get_args(TaskState) if reference is None else ()
        reasons: dict[str, str] = {task.name: task.state for task in study.tasks if task.state in states}
        if reference is not None:
            inputs, absent_names = await load_latest_inputs(metadata, study, timeout)
            label, stale_reasons = await find_stale_tasks(metadata, inputs, reference, timeout, absent_names)
            print_resolution(reference, label)
            reasons |= stale_reasons
        return reasons

    for task_name, reason in sorted(call_cluster(select_tasks).items()):
        click.echo(f"{task_name}\t{reason}" if explain else task_name)


@command.command("commit")
@name_argument
@click.option(
    "--expect",
    "expected_count",
    metavar="N",
    type=click.IntRange(1),
    help="The number of tasks that have succeeded since the last commit.",
)
@click.option(
    "--partial", "is_partial", is_flag=True, help="Commit although tasks are missing or unfinished."
)
@click.option(
    "--mixed-inputs", is_flag=True, help="Admit tasks that have read an older input, unless they are stale."
)
@click.option("--replace", "replaces", is_flag=True, help="Discard other changes in the tasks' directories.")
@message_option
@timeout_option
@json_option
def commit_study(
    name: str,
    expected_count: int | None,
    is_partial: bool,
    mixed_inputs: bool,
    replaces: bool,
    message: str,
    timeout: float,
    as_json: bool,
) -> None:
    """Make one version in which each task's directory is its latest result, and print NAME@VERSION."""
    if expected_count is None and not is_partial:
        raise UsageError("Pinch cannot see tasks that have not started: pass --expect N, or --partial")
    config, options = (
        load_client_config(),
        CommitOptions(expected_count, is_partial, mixed_inputs, replaces, timeout),
    )
    plan = call_cluster(partial(prepare_commit, name, options), config)
    writers: list[StudyWriter] = []

    def create_writer(database: sqlite3.Connection, metadata: MetadataClient) -> StudyWriter:
        writers.append(StudyWriter(plan, options, database, metadata))
        return writers[0]

    source = EmptySource()
    source.identity = "study"
    publish_options = PublishOptions(
        message=message, seal=plan.seal, timeout_seconds=timeout, create_writer=create_writer
    )
    publish_and_print(source, name, publish_options, as_json)
    for notice in writers[0].notices:
        print_notice(notice)
    if expected_count not in (None, len(plan.task_names)):
        print_notice(f"committed {len(plan.task_names)} task(s), although --expect is {expected_count}")


@command.command("discard")
@name_argument
@click.option("--task", "task_names", metavar="PATH", multiple=True, help="Only this task. Repeatable.")
@timeout_option
def discard_tasks(name: str, task_names: tuple[str, ...], timeout: float) -> None:
    """Forget tasks and their uncommitted results, by default all. Versions stay as they are.

    A running attempt then exits with 74. `pinch gc` frees the chunks.
    """

    async def discard(metadata: MetadataClient) -> int:
        send_names = partial(
            metadata.send_request, "POST", f"/v1/studies/{name}/discards", retry_seconds=timeout
        )
        await send_names([])  # After a restore, this waits until the running attempts are listed again.
        known_names = {task.name for task in (await fetch_study(metadata, name, timeout)).tasks}
        if unknown_names := set(task_names) - known_names:
            raise NotFoundError(f"the study {name} has no task {min(unknown_names)!r}")
        names = sorted(set(task_names) or known_names)
        for start in range(0, len(names), MAX_DISCARD_COUNT):
            await send_names(names[start : start + MAX_DISCARD_COUNT])
        return len(names)

    print_notice(f"discarded {call_cluster(discard)} task(s) of {name}")
