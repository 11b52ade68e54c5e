"""Brings the connections to a small cluster, or to caches, up to speed with padding (journal/transport.md).

A new connection needs about eight round trips to open its congestion window. Misses would pay for that one
node at a time; padding pays for all nodes at once, while the analysis is still starting.
"""

from collections.abc import Callable, Coroutine

from pinch.common.transport.connection import Connection
from pinch.model.digest import BLOCK_BYTES
from pinch.worker.agent.record import RunRecord
from pinch.worker.fetch.padding import PaddingAuthority, open_window
from pinch.worker.fetch.transfer import Origin

OPENING_MISS_COUNT = 4
# An analysis reads 1% of its version or more, so on a busy cluster the padding is a tenth of that.
MAX_SHARE_OF_VERSION = 0.001
QUIET_SHARE_OF_VERSION = 0.01


class ConnectionWarmer:
    def __init__(
        self,
        connections: list[Connection],
        origin: Origin,
        record: RunRecord,
        version_bytes: int,
        start_task: Callable[[Coroutine[None, None, None]], object],
        is_cluster_quiet: bool = False,
    ) -> None:
        self._connections = connections
        self._origin = origin
        self._record = record
        self._start_task = start_task
        self._is_opening = False
        self._miss_count = 0
        share = QUIET_SHARE_OF_VERSION if is_cluster_quiet else MAX_SHARE_OF_VERSION
        self._max_blocks = share * version_bytes / max(len(connections), 1) / BLOCK_BYTES

    def open_windows(self) -> None:
        if not self._is_opening:
            self._is_opening = True
            for connection in self._connections:
                self._start_task(self._open_window(connection))

    def note_miss(self) -> None:
        self._miss_count += 1
        if self._miss_count == OPENING_MISS_COUNT:
            self.open_windows()

    async def _open_window(self, connection: Connection) -> None:
        origin = self._origin
        authority = PaddingAuthority(origin.dataset_id, origin.cluster_map.epoch, origin.capability)
        self._record.record_padding(await open_window(connection, authority, self._max_blocks))
