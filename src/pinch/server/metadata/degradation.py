"""Notices when storage nodes may have lost copies, which outdates earlier audits and confirmations."""

import math
import time

from pinch.model.messages import Heartbeat


class DegradationTracker:
    def __init__(self) -> None:
        self.degraded_at = -math.inf  # Monotonic.
        self._responsive_names: set[str] = set()
        self._damaged_groups: set[tuple[str, int]] = set()  # Node names and group indexes.

    def record_probes(self, heartbeats: dict[str, Heartbeat]) -> None:
        """Notice each node that has gone, and each that may have lost files."""
        damaged_groups = {(name, index) for name, item in heartbeats.items() for index in item.damaged_groups}
        if self._responsive_names - heartbeats.keys() or damaged_groups - self._damaged_groups:
            self.degraded_at = time.monotonic()
        self._responsive_names, self._damaged_groups = set(heartbeats), damaged_groups
