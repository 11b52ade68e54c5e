"""The division of the cache budget into fixed parts."""

from typing import NamedTuple

from pinch.common.errors import AdmissionError
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK
from pinch.model.names import format_size

MIN_BUDGET_BYTES = 4 << 20
MIN_METADATA_BYTES = 1 << 20
MIN_DISK_SLOT_COUNT = 16
# The shared slot table's row and the scheduler's dictionary entries, for a slot of either tier.
SLOT_OVERHEAD_BYTES = 640
PLAN_ENTRY_BYTES = 128
# Tables outgrow both estimates in a long run, or with one block in each chunk. This is left for each slot.
SLOT_MARGIN_BYTES = 512


class Budget(NamedTuple):
    total_bytes: int
    memory_slot_count: int
    disk_slot_count: int
    metadata_bytes: int  # Manifest pages, trace segments, plans and the readers' access logs.
    prediction_bytes: int = 0  # On a small worker, the memory that the tier leaves to a prediction process.

    @property
    def page_bytes(self) -> int:
        return self.metadata_bytes // 4

    @property
    def trace_bytes(self) -> int:
        return self.metadata_bytes // 4

    @property
    def log_bytes(self) -> int:
        return self.metadata_bytes // 8

    @property
    def plan_entry_count(self) -> int:
        return self.metadata_bytes * 3 // 8 // PLAN_ENTRY_BYTES

    @property
    def max_request_blocks(self) -> int:
        """The most blocks that one demand request may pin. Readers split larger reads."""
        return min(BLOCKS_PER_CHUNK + 1, self.memory_slot_count // 4)

    def get_used_bytes(self, slot_count: int) -> int:
        return self.metadata_bytes + slot_count * (BLOCK_BYTES + SLOT_OVERHEAD_BYTES)


def divide_budget(total_bytes: int, max_memory_bytes: int) -> Budget:
    """Use memory up to `max_memory_bytes`, and scratch disk for the rest of `total_bytes`.

    The result has a lower total if the memory cannot hold the tables of so large a disk tier.
    """
    if total_bytes < MIN_BUDGET_BYTES:
        raise AdmissionError(
            f"a cache budget of {format_size(total_bytes)} is too small to make progress: "
            f"at least {format_size(MIN_BUDGET_BYTES)} is needed"
        )
    memory_bytes = min(total_bytes, max(max_memory_bytes, MIN_BUDGET_BYTES))
    metadata_bytes = max(MIN_METADATA_BYTES, memory_bytes // 10)
    # The disk tier's tables are in memory, and may take a quarter of it, besides their margin.
    total_bytes = min(total_bytes, memory_bytes + memory_bytes // 4 // SLOT_OVERHEAD_BYTES * BLOCK_BYTES)
    disk_slot_count = (total_bytes - memory_bytes) // BLOCK_BYTES
    if disk_slot_count < MIN_DISK_SLOT_COUNT:
        disk_slot_count = 0
    slot_bytes = memory_bytes - metadata_bytes - disk_slot_count * (SLOT_OVERHEAD_BYTES + SLOT_MARGIN_BYTES)
    return Budget(
        total_bytes,
        slot_bytes // (BLOCK_BYTES + SLOT_OVERHEAD_BYTES + SLOT_MARGIN_BYTES),
        disk_slot_count,
        metadata_bytes,
    )
