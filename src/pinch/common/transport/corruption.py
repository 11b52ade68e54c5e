"""Asks a node to verify a chunk for which it sent corrupt bytes, so that repair does not wait for a scrub."""

import asyncio
import ssl

import msgspec

from pinch.common.transport.connection import BufferedResponse, Connection
from pinch.model.digest import ChunkReference

MAX_RESPONSE_BYTES = 4096
MAX_REPORT_COUNT = 4
REPORT_TIMEOUT_SECONDS = 30


class CorruptionReporter:
    """Reports are best effort: nothing waits for one, and those beyond MAX_REPORT_COUNT are dropped."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._reports: dict[tuple[str, bytes], Connection] = {}

    def report_chunk(self, address: str, dataset_id: str, chunk: ChunkReference, token: str) -> None:
        key = (address, chunk.digest)
        if key in self._reports or len(self._reports) >= MAX_REPORT_COUNT:
            return
        # On the read connection, the request would delay the pipelined reads behind it.
        connection = self._reports[key] = Connection(address, self._tls_context)
        timer = asyncio.get_running_loop().call_later(REPORT_TIMEOUT_SECONDS, connection.close, "timed out")

        def end_report(future: asyncio.Future[tuple[int, bytes]]) -> None:
            future.exception()
            timer.cancel()
            self._reports.pop(key).close("closed")

        response = BufferedResponse(MAX_RESPONSE_BYTES)
        response.future.add_done_callback(end_report)
        body = msgspec.msgpack.encode([chunk])
        connection.send("POST", f"/v1/chunks/{dataset_id}/verify", token, body, response)
