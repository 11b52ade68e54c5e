"""Answers the readers' requests for manifest pages, which count towards --max-fetch like their reads."""

import functools
import time
from dataclasses import dataclass

from pinch.model.access import ORDINAL_BITS
from pinch.model.digest import ChunkReference
from pinch.model.manifest import PageMissingError
from pinch.worker.agent.limit_stalls import LimitStalls
from pinch.worker.agent.record import RunRecord
from pinch.worker.agent.server import Reader
from pinch.worker.agent.session import Session
from pinch.worker.agent.stall_meter import Stall
from pinch.worker.ipc.messages import Done, Failure, GetPage, PageData, Reply


@dataclass(slots=True, eq=False)
class PageRequest:
    reader: Reader
    request_id: int
    session: Session
    chunk: ChunkReference
    stall: Stall


class PageRequests:
    def __init__(self, record: RunRecord, sessions: list[Session], stalls: LimitStalls) -> None:
        self._record = record
        self._sessions = sessions
        self._stalls = stalls
        self._requests: set[PageRequest] = set()

    def add_request(self, reader: Reader, request_id: int, message: GetPage) -> None:
        session = self._sessions[message.file_id_base >> ORDINAL_BITS]
        stall = self._record.stall_meter.start_stall(time.monotonic(), "manifest")
        request = PageRequest(reader, request_id, session, message.chunk, stall)
        self._requests.add(request)
        self._send_page(request)

    def retry_blocked_requests(self) -> None:
        for request in [request for request in self._requests if request in self._stalls]:
            self._send_page(request)

    def fail_requests(self, failure: Failure) -> None:
        for request in list(self._requests):
            self._end_request(request, failure)

    def release_reader(self, reader: Reader) -> None:
        for request in [request for request in self._requests if request.reader is reader]:
            self._end_request(request, Done())

    def _send_page(self, request: PageRequest) -> None:
        if request not in self._requests:
            return
        session, chunk = request.session, request.chunk
        if self._record.failure is not None:  # A process outside the run must still find the mount's files.
            data = session.pages.get_cached_data(chunk)
            self._end_request(request, PageData(data) if data else Failure.from_error(self._record.failure))
            return
        new_bytes = session.limit.read_blocks.count_new_page_bytes(chunk)
        if not session.limit.admit_read(new_bytes):
            request.stall.cause = "limit"
            self._stalls.block_request(request, session, session.pages.describe_page(chunk, {}))
            return
        self._stalls.release_request(request)
        session.limit.read_blocks.add_page(chunk)
        try:
            self._end_request(request, PageData(session.pages.get_requested_data(chunk)))
        except PageMissingError:
            retry = functools.partial(self._send_page, request)
            session.pages.call_after_load(chunk, retry, lambda: request in self._requests)

    def _end_request(self, request: PageRequest, reply: Reply) -> None:
        self._requests.remove(request)
        self._stalls.release_request(request)
        self._record.stall_meter.end_stall(request.stall)
        request.reader.send(request.request_id, reply)
