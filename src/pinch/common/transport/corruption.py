"""Asks a node to verify a chunk for which it sent corrupt bytes, so that repair does not wait for a scrub."""

import asyncio
import ssl
import time

import msgspec

from pinch.common.transport.connection import BufferedResponse, Connection
from pinch.model.digest import ChunkReference

MAX_RESPONSE_BYTES = 4096
MAX_REPORT_COUNT = 4
MAX_WAITING_REPORT_COUNT = 4096
REPORT_TIMEOUT_SECONDS = 30
FINAL_TIMEOUT_SECONDS = 2
FINAL_POLL_SECONDS = 0.01


class CorruptionReporter:
    """Sends up to MAX_REPORT_COUNT reports at a time. No read waits for one."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._reports: dict[tuple[str, bytes], Connection] = {}
        self._waiting: dict[tuple[str, bytes], tuple[str, str, ChunkReference, str]] = {}

    async def wait_for_reports(self) -> None:
        """Call this before the process exits. It waits for at most FINAL_TIMEOUT_SECONDS."""
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while self._reports and time.monotonic() < deadline:
            await asyncio.sleep(FINAL_POLL_SECONDS)

    def report_chunk(self, address: str, dataset_id: str, chunk: ChunkReference, token: str) -> None:
        key = (address, chunk.digest)
        if key in self._reports:
            return
        if len(self._reports) >= MAX_REPORT_COUNT:
            if len(self._waiting) < MAX_WAITING_REPORT_COUNT:
                self._waiting[key] = (address, dataset_id, chunk, token)
            return
        # On the read connection, the request would delay the pipelined reads behind it.
        connection = self._reports[key] = Connection(address, self._tls_context)
        timer = asyncio.get_running_loop().call_later(REPORT_TIMEOUT_SECONDS, connection.close, "timed out")

        def end_report(future: asyncio.Future[tuple[int, bytes]]) -> None:
            future.exception()
            timer.cancel()
            self._reports.pop(key).close("closed")
            if self._waiting:
                self.report_chunk(*self._waiting.popitem()[1])

        response = BufferedResponse(MAX_RESPONSE_BYTES)
        response.future.add_done_callback(end_report)
        body = msgspec.msgpack.encode([chunk])
        connection.send("POST", f"/v1/chunks/{dataset_id}/verify", token, body, response)
