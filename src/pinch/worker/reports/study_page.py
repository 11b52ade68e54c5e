"""Renders a study's tasks as one HTML page, which has no script and loads nothing."""

import math
from typing import get_args

from pinch.model.studies import Study, Task, TaskState
from pinch.worker.reports.page import load_template

TABLE_ROW_COUNT = 20


def _get_seconds(task: Task) -> float:
    record = task.record
    return record.outcome.wall_seconds if record.outcome else max(record.renewed_at - record.started_at, 0)


def _summarize_values(values: list[float]) -> list[float]:
    """Return the median, the 90th percentile, the maximum and the sum."""
    ordered = sorted(values) or [0]
    return [*(ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)), sum(ordered)]


def render_study_page(study: Study) -> str:
    tasks = sorted(study.tasks, key=lambda task: task.record.started_at)
    outcomes = [task.record.outcome for task in tasks if task.record.outcome and task.state == "succeeded"]
    start_time = tasks[0].record.started_at if tasks else 0
    return load_template("study.html").render(
        study=study,
        tasks_by_state={
            state: [task for task in study.tasks if task.state == state] for state in get_args(TaskState)
        },
        slowest_tasks=sorted(tasks, key=_get_seconds, reverse=True),
        statistics={
            "Time": _summarize_values([outcome.wall_seconds for outcome in outcomes]),
            "Stalled": _summarize_values([outcome.stall_seconds for outcome in outcomes]),
            "Fetched": _summarize_values([outcome.fetched_bytes for outcome in outcomes]),
        },
        start_time=start_time,
        start_ranks={task.name: rank for rank, task in enumerate(tasks)},
        span_seconds=max([1, *(task.record.renewed_at - start_time for task in tasks)]),
        max_seconds=max(map(_get_seconds, tasks), default=0),
        get_seconds=_get_seconds,
        row_count=TABLE_ROW_COUNT,
    )
