"""The division of a shared agent's budget."""

from typing import NamedTuple

from pinch.common.errors import AdmissionError
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.policy.scheduler.budget import MIN_BUDGET_BYTES, Budget, divide_budget
from pinch.worker.shared_agent.store import SLOT_TABLE_BYTES

# With less, a run's prefetch window does not fill a fast link.
PREFERRED_RUN_BYTES = 64 << 20
MAX_RUN_BYTES = 256 << 20
MIN_DEFAULT_RUN_COUNT = 4
MAX_DEFAULT_RUN_COUNT = 32


class BudgetLayout(NamedTuple):
    """Each run has a fixed share of memory, so that none can starve another. The disk is common."""

    total_bytes: int
    max_run_count: int
    run_bytes: int
    disk_slot_count: int

    def create_run_budget(self) -> Budget:
        return divide_budget(self.run_bytes, self.run_bytes)._replace(total_bytes=self.total_bytes)


def create_layout(total_bytes: int, max_memory_bytes: int, max_run_count: int | None) -> BudgetLayout:
    """Give the runs and the tables at most half of `total_bytes`, and at most `max_memory_bytes`."""
    table_bytes = total_bytes // BLOCK_BYTES * SLOT_TABLE_BYTES
    memory_bytes = min(total_bytes // 2, max_memory_bytes) - table_bytes
    run_count = max_run_count or min(
        max(memory_bytes // PREFERRED_RUN_BYTES, MIN_DEFAULT_RUN_COUNT), MAX_DEFAULT_RUN_COUNT
    )
    run_bytes = min(memory_bytes // run_count, MAX_RUN_BYTES)
    if run_bytes < MIN_BUDGET_BYTES:
        raise AdmissionError(
            f"a cache budget of {format_size(total_bytes)} leaves {format_size(max(memory_bytes, 0))} of "
            f"memory for {run_count} runs, and each needs {format_size(MIN_BUDGET_BYTES)}: "
            "lower --max-runs, or change --cache-budget"
        )
    disk_bytes = total_bytes - table_bytes - run_count * run_bytes
    return BudgetLayout(total_bytes, run_count, run_bytes, disk_bytes // BLOCK_BYTES)
