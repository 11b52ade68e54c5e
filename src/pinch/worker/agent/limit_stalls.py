"""The requests that --max-fetch blocks: one notice when they stall, and the run's failure at the timeout."""

import math
import time
from collections.abc import Hashable

from pinch.common.system.notices import print_notice
from pinch.model.names import format_size
from pinch.worker.agent.session import Services, Session
from pinch.worker.ipc.messages import MissingChunk


class LimitStalls:
    def __init__(self, services: Services, raise_command: str) -> None:
        self._services = services
        self._raise_command = raise_command
        self._deadlines: dict[Hashable, float] = {}

    def __contains__(self, request: Hashable) -> bool:
        return request in self._deadlines

    def block_request(self, request: Hashable, session: Session, new_bytes: int, chunk: MissingChunk) -> None:
        """Call this for each attempt of a request whose `new_bytes` exceed the limit."""
        session.blocked_bytes = session.read_blocks.size + new_bytes
        limit = f"the --max-fetch limit of {format_size(session.max_fetch_bytes)}"
        if request not in self._deadlines:
            timeout = self._services.settings.stall_timeout
            if not self._deadlines:
                deadline = f" within {timeout:g} s" if math.isfinite(timeout) else ""
                print_notice(
                    f"reads of {session.version.label} have reached {limit} and are stalled. "
                    f"To raise it, run{deadline}: {self._raise_command}"
                )
            self._deadlines[request] = time.monotonic() + timeout
        elif time.monotonic() > self._deadlines[request]:
            self._services.record.fail_chunk(chunk, f"was not fetched, because the run reached {limit}")

    def release_request(self, request: Hashable) -> None:
        self._deadlines.pop(request, None)

    def expire_requests(self) -> None:
        self._deadlines = dict.fromkeys(self._deadlines, 0)
