"""This worker's part in hot-chunk distribution: what it accepts from storage nodes, and what it offers them.

It listens on no port until a storage node invites it, which happens only when many runs read the same chunk.
"""

import math
import time
from typing import TYPE_CHECKING

from pinch.model.chunk_request import ACCEPTS_PEERS, Redirect
from pinch.worker.fetch.tier_settings import read_mode, read_ports

if TYPE_CHECKING:
    from pinch.worker.fetch.peer_server import PeerServer

# After this many peers in a row have not answered, the worker does without peers for a while.
MAX_UNREACHABLE_COUNT = 9
MIN_PAUSE_SECONDS = 10
MAX_PAUSE_SECONDS = 600
ACTIVE_SECONDS = 10
RATE_WINDOW_SECONDS = 1
MIN_HOLD_LIMIT_SECONDS = 2
MAX_HOLD_SECONDS = 60
HOLD_SHARE = 0.5  # Of the time that the worker's fetches take to replace its memory tier.


class Sharing:
    def __init__(self, memory_slot_count: int) -> None:
        self.server: PeerServer | None = None
        self.offer_header = ""
        self.bytes_from_peers = self.bytes_from_caches = 0
        self._mode = read_mode()
        self._ports = read_ports()
        self._memory_slot_count = memory_slot_count
        self._start_time = self._rate_time = time.monotonic()
        self._recent_blocks = 0.0
        self._active_until = 0.0
        self._unreachable_count = 0
        self._paused_until = 0.0
        self._pause_seconds = MIN_PAUSE_SECONDS

    def is_active(self, now: float) -> bool:
        """Whether a storage node has redirected this worker recently."""
        return now < self._active_until

    def record_fetch(self, block_count: int, now: float) -> None:
        decay = math.exp((self._rate_time - now) / RATE_WINDOW_SECONDS)
        self._recent_blocks, self._rate_time = self._recent_blocks * decay + block_count, now

    def get_offer(self, now: float) -> tuple[int, int]:
        """Return what this worker accepts, and for how many milliseconds it can serve a request's blocks."""
        sharing = self._mode & ~ACCEPTS_PEERS if self.are_peers_paused(now) else self._mode
        hold_seconds = 0.0
        if self.server is not None and sharing & ACCEPTS_PEERS:
            hold_seconds = min(
                HOLD_SHARE * self._memory_slot_count * RATE_WINDOW_SECONDS / self._recent_blocks,
                max(now - self._start_time, MIN_HOLD_LIMIT_SECONDS),  # A young run may end soon.
                MAX_HOLD_SECONDS,
            )
        return sharing, int(hold_seconds * 1000)

    def accept_redirect(self, redirect: Redirect, local_host: str, now: float) -> None:
        self._active_until = now + ACTIVE_SECONDS
        if redirect.certificate_pem and self.server is None and self._mode & ACCEPTS_PEERS:
            from pinch.worker.fetch.peer_server import PeerServer

            try:
                self.server = PeerServer(local_host, self._ports, redirect)
            except (OSError, ValueError):  # A worker that cannot serve does not use peers.
                self._mode &= ~ACCEPTS_PEERS
            else:
                self.offer_header = self.server.offer.format_header()

    def record_transfer_end(self) -> None:
        if self.server is not None:
            self.server.blocks.notify_waiters()

    def record_peer_answer(self) -> None:
        self._unreachable_count = 0
        self._pause_seconds = MIN_PAUSE_SECONDS

    def record_unreachable_peer(self, now: float) -> None:
        self._unreachable_count += 1
        if self._unreachable_count >= MAX_UNREACHABLE_COUNT and not self.are_peers_paused(now):
            self._unreachable_count = 0
            self._paused_until = now + self._pause_seconds
            self._pause_seconds = min(4 * self._pause_seconds, MAX_PAUSE_SECONDS)

    def are_peers_paused(self, now: float) -> bool:
        return now < self._paused_until
