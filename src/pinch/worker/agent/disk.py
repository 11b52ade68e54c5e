"""The disk tier of a private agent: block slots in a scratch file."""

from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.policy.scheduler.instructions import Load, Spill
from pinch.worker.agent.scratch import ScratchFile, get_cache_directory
from pinch.worker.ipc.arena import ArenaWriter, create_seal


class DiskTier:
    def __init__(self, slot_count: int, is_reserved: bool, arena: ArenaWriter) -> None:
        self._arena = arena
        self._seals: dict[int, tuple[bytes, int]] = {}
        self._file = ScratchFile(get_cache_directory(), slot_count * BLOCK_BYTES, is_reserved)

    def discard_blocks(self) -> None:
        """Free the scratch space at the end of a run. Runs in a thread."""
        self._file.discard_content()

    def write_blocks(self, spills: list[Spill]) -> bool:
        """Write blocks to adjacent disk slots, and return whether that succeeded. Runs in a thread."""
        views = [self._arena.get_slot_view(spill.slot) for spill in spills]
        for spill in spills:
            self._seals[spill.disk_slot] = self._arena.get_slot_seal(spill.slot)
        return self._file.write_views(views, spills[0].disk_slot * BLOCK_BYTES)

    def read_blocks(self, loads: list[Load]) -> None:
        """Read adjacent disk slots into invalidated memory slots. Runs in a thread."""
        views = [self._arena.get_slot_view(load.slot) for load in loads]
        self._file.read_views(views, loads[0].disk_slot * BLOCK_BYTES)

    def publish_block(self, load: Load) -> bool:
        """Show a loaded block to readers if it still matches its digest."""
        seal, length = self._seals.pop(load.disk_slot)
        if create_seal(load.key, hash_block(self._arena.get_slot_view(load.slot)[:length])) != seal:
            return False
        self._arena.publish_slot(load.slot, load.key, seal, length)
        return True
