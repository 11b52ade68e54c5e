"""Where a run's time went, as the terminal and the page show it."""

from typing import NamedTuple

from pinch.model.stalls import STALL_DESCRIPTIONS
from pinch.worker.reports.formatting import format_duration
from pinch.worker.reports.history import RecordedRun


class AccountRow(NamedTuple):
    name: str
    seconds: float
    description: str


def list_account_rows(run: RecordedRun) -> list[AccountRow]:
    """Return the parts of the run's wall time, which sum to it. A part that took no time is omitted."""
    rows = [AccountRow("launch", run.launch_seconds, "Before the command started")]
    for cause, stall in sorted(run.stalls.items(), key=lambda item: -item[1].seconds):
        waits = (
            f"{stall.wait_count:,} {'wait' if stall.wait_count == 1 else 'waits'}, "
            f"median {stall.median_seconds * 1000:.1f} ms, p99 {stall.p99_seconds * 1000:.1f} ms"
        )
        rows.append(AccountRow(cause, stall.seconds, f"{STALL_DESCRIPTIONS.get(cause, cause)}: {waits}"))
    rows.append(AccountRow("exit", run.exit_seconds, "After the command's last process ended"))
    remaining_seconds = run.wall_seconds - sum(row.seconds for row in rows)
    rows.append(AccountRow("analysis", remaining_seconds, "Computing, and reads that hit"))
    return [row for row in rows if row.seconds > 0]


def format_cpu_times(run: RecordedRun) -> str:
    times = sorted(run.cpu_seconds.items(), key=lambda item: -item[1])
    return ", ".join(f"{process} {format_duration(seconds)}" for process, seconds in times if seconds)
