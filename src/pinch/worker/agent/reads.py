"""Turns the readers' hits and misses into scheduler events, in order, and enforces --max-fetch."""

import functools
import itertools
import time
from collections import deque
from dataclasses import dataclass

from pinch.common.errors import ReadaheadDeclinedError
from pinch.model.access import ORDINAL_BITS, ORDINAL_MASK, Access, get_block_keys
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import PageMissingError
from pinch.worker.agent.driver import Driver, describe_block
from pinch.worker.agent.limit_stalls import LimitStalls
from pinch.worker.agent.scan_merger import ScanMerger
from pinch.worker.agent.server import Reader
from pinch.worker.agent.session import Services, Session
from pinch.worker.agent.stall_meter import Stall, classify_miss
from pinch.worker.agent.timeline import TimelineRecorder
from pinch.worker.ipc.access_log import INFERRED_FLAG, WINDOW_FLAG, Record
from pinch.worker.ipc.messages import Demand, Done, Failure

# A reader that is paused after its reply must not hold slots that others need.
PIN_LEASE_SECONDS = 2
MAX_DEFERRED_RECORD_COUNT = 4096
MAX_PADDING_BYTES = 4 * BLOCK_BYTES
MAX_BATCH_RECORD_COUNT = 96
MAX_NEW_RECORD_SHARE = 0.25
MIN_POLL_SECONDS = 0.002
MAX_ACTIVE_POLL_SECONDS = 0.01
MAX_SLACK_POLL_SECONDS = 0.05
SLACK_POLL_SHARE = 1 / 2


@dataclass(slots=True, eq=False)
class Miss:
    reader: Reader
    request_id: int
    demand: Demand
    stall: Stall
    scheduler_id: int | None = None  # Set while the scheduler has the request.
    reply_time: float | None = None
    is_released: bool = False


class ReadTracker:
    def __init__(
        self, services: Services, sessions: list[Session], driver: Driver, stalls: LimitStalls
    ) -> None:
        self._driver = driver
        self.timeline = TimelineRecorder(services.record, services.scheduler, services.budget)
        self._poll_seconds = MIN_POLL_SECONDS
        self._polled_access_index = 0
        self._services = services
        self._sessions = sessions
        self._stalls = stalls
        self._misses: dict[tuple[Reader, int], Miss] = {}
        self._scheduled_misses: dict[int, Miss] = {}
        self._scheduler_ids = itertools.count()
        self._deferred_records: deque[Record] = deque(maxlen=MAX_DEFERRED_RECORD_COUNT)
        self._last_keys = range(0)
        self._observed_length = 0  # Of the last hit that was not inferred.
        self._merger = ScanMerger()

    def add_hits(self, records: list[Record]) -> None:
        record = self._services.record
        record.read_count += len(records)
        record.bytes_read += self._estimate_read_bytes(records)
        # Larger batches cost less CPU for each hit, and a window covers several round trips.
        max_seconds = min(self._services.scheduler.link.round_trip_seconds / 2, MAX_ACTIVE_POLL_SECONDS)
        self._poll_seconds = max(min(self._poll_seconds * 1.1, max_seconds), MIN_POLL_SECONDS)
        records = self._merger.merge_records(records)
        if len(records) > MAX_BATCH_RECORD_COUNT:
            records = self._drop_repeats(records)
        pending = self._deferred_records
        for item in records:
            if len(pending) == pending.maxlen:
                self._observe_hits()
            pending.append(item)
        self._observe_hits()

    def choose_poll_seconds(self) -> float:
        """Return how long further hits may wait in the readers' logs.

        Beside busy cores, each wake-up starts with cold CPU caches, so long windows are refilled rarely.
        """
        scheduler = self._services.scheduler
        slack_seconds = 0 if self._misses else scheduler.get_slack_seconds(self._polled_access_index)
        self._polled_access_index = scheduler.access_index
        return max(self._poll_seconds, min(SLACK_POLL_SHARE * slack_seconds, MAX_SLACK_POLL_SECONDS))

    def add_miss(self, reader: Reader, request_id: int, demand: Demand) -> None:
        record = self._services.record
        if record.failure is not None:
            reader.send(request_id, Failure.from_error(record.failure))
            return
        if not demand.is_retry:
            record.read_count += 1
            record.miss_count += 1
            record.bytes_read += demand.length
            self._merger.add_read(demand.file_id, demand.offset, demand.length, demand.stream)
        # The cause is known once the file's manifest page is loaded.
        stall = record.stall_meter.start_stall(demand.time, "manifest")
        self._poll_seconds = MIN_POLL_SECONDS
        miss = self._misses[reader, request_id] = Miss(reader, request_id, demand, stall)
        self._admit_miss(miss)

    def reply(self, scheduler_id: int) -> None:
        if miss := self._scheduled_misses.get(scheduler_id):
            if self._driver.arena.is_guarded:  # The blocks now count as read.
                keys = get_block_keys(miss.demand.file_id, miss.demand.offset, miss.demand.length)
                self._driver.arena.show_slots(
                    keys.start, self._services.scheduler.cache.get_resident_slots(keys)
                )
            miss.reply_time = time.monotonic()
            miss.reader.send(miss.request_id, Done())
            self._services.record.stall_meter.end_stall(miss.stall)

    def release_miss(self, reader: Reader, request_id: int) -> None:
        miss = self._misses.pop((reader, request_id), None)
        if miss is None:
            return
        miss.is_released = True
        self._stalls.release_request(miss)
        if miss.reply_time is None:
            self._services.record.stall_meter.end_stall(miss.stall)
        if miss.scheduler_id is not None:
            del self._scheduled_misses[miss.scheduler_id]
            self._services.scheduler.release_request(miss.scheduler_id)

    def release_reader(self, reader: Reader) -> None:
        for key in [key for key in self._misses if key[0] is reader]:
            self.release_miss(*key)

    def fail_misses(self, failure: Failure) -> None:
        for miss in list(self._misses.values()):
            if miss.reply_time is None:
                miss.reader.send(miss.request_id, failure)
                self.release_miss(miss.reader, miss.request_id)

    def decline_readaheads(self) -> None:
        for miss in list(self._misses.values()):
            if miss.demand.is_readahead and miss.reply_time is None:
                self._decline_readahead(miss)

    def _decline_readahead(self, miss: Miss) -> None:
        miss.reader.send(miss.request_id, Failure.from_error(ReadaheadDeclinedError()))
        self.release_miss(miss.reader, miss.request_id)

    def check_misses(self) -> None:
        """Take back old pins, and retry or fail the misses that --max-fetch blocks."""
        self.timeline.poll_counters()
        now = time.monotonic()
        for miss in list(self._misses.values()):
            if miss.reply_time is not None and now - miss.reply_time > PIN_LEASE_SECONDS:
                self.release_miss(miss.reader, miss.request_id)
                self._services.schedule_step()
            elif miss in self._stalls:
                self._admit_miss(miss)

    def _drop_repeats(self, records: list[Record]) -> list[Record]:
        """If the readers outrun the predictors, dropping repeated reads keeps them from waiting for those."""
        if len(records) * MAX_ACTIVE_POLL_SECONDS <= MAX_BATCH_RECORD_COUNT * (
            records[-1][0] - records[0][0]
        ):
            return records
        self._poll_seconds = MIN_POLL_SECONDS
        is_repeat, new_records = self._services.scheduler.cache.has_read_blocks, []
        for item in records:
            if not is_repeat(get_block_keys(*item[1:4])):
                new_records.append(item)
                if len(new_records) >= MAX_NEW_RECORD_SHARE * len(records):
                    return records  # A gap would cost more than it saves.
        return new_records

    def _estimate_read_bytes(self, records: list[Record]) -> int:
        """A pushed range that was rounded to blocks counts like the fault before it."""
        total_bytes = 0
        for _, _, offset, length, stream in records:
            if stream < INFERRED_FLAG:
                self._observed_length = length
            elif (
                not (offset | length) % BLOCK_BYTES and 0 < length - self._observed_length < MAX_PADDING_BYTES
            ):
                length = self._observed_length
            total_bytes += length
        return total_bytes

    def _observe_hits(self) -> None:
        pending = self._deferred_records
        while pending:
            try:
                self._observe_read(*pending[0])
            except PageMissingError as error:
                self._sessions[pending[0][1] >> ORDINAL_BITS].pages.request_page(error.chunk)
                return
            pending.popleft()

    def _observe_read(
        self, wall_time: float, file_id: int, offset: int, length: int, stream: int, miss: Miss | None = None
    ) -> None:
        """Send the demand of `miss`, if there is one, before any prediction code runs."""
        keys, record = get_block_keys(file_id, offset, length), self._services.record
        session = self._sessions[file_id >> ORDINAL_BITS]
        is_inferred = stream >= INFERRED_FLAG
        is_window = stream >= WINDOW_FLAG or (miss is not None and miss.demand.is_readahead)
        stream &= WINDOW_FLAG - 1
        if keys == self._last_keys and miss is None:
            with record.prediction_guard:
                session.predictors.observe_same_blocks(offset, length, stream)
            return
        file = session.get_file(file_id & ORDINAL_MASK)
        self._last_keys, session.last_read_time = keys, wall_time
        self.timeline.add_access(wall_time, file, offset, keys, miss is not None)
        if miss is not None and miss.stall.cause != "limit":
            miss.stall.cause = classify_miss(self._services.scheduler, keys)
        if is_window:
            session.limit.add_window(keys, file.entry.size, is_inferred)
        else:
            session.limit.read_blocks.add_blocks(keys, file.entry.size)
        blocks = self._services.scheduler.record_read(stream, keys)
        if miss is not None:
            self._send_demand(miss, keys)
        with record.prediction_guard:
            access = Access(stream, file, offset, length, record.get_compute_seconds(wall_time), is_inferred)
            session.predictors.observe(access, blocks)
            session.traces.note_file(file.path)

    def _admit_miss(self, miss: Miss) -> None:
        if miss.is_released:
            return
        demand = miss.demand
        session = self._sessions[demand.file_id >> ORDINAL_BITS]
        keys = get_block_keys(demand.file_id, demand.offset, demand.length)
        try:
            file = session.get_file(demand.file_id & ORDINAL_MASK)
            new_bytes = session.limit.read_blocks.count_new_bytes(keys, file.entry.size)
            if not session.limit.admit_read(new_bytes, is_required=not demand.is_readahead):
                miss.stall.cause = "limit"
                if demand.is_readahead:
                    self._decline_readahead(miss)
                    return
                self._stalls.block_request(miss, session, describe_block(session, keys[-1], {}))
                return
        except PageMissingError as error:
            self._stalls.release_request(miss)
            retry = functools.partial(self._admit_miss, miss)
            session.pages.call_after_load(error.chunk, retry, lambda: not miss.is_released)
            return
        self._stalls.release_request(miss)
        self._observe_read(demand.time, demand.file_id, demand.offset, demand.length, demand.stream, miss)
        self._services.schedule_step()

    def _send_demand(self, miss: Miss, keys: range) -> None:
        miss.scheduler_id = next(self._scheduler_ids)
        self._scheduled_misses[miss.scheduler_id] = miss
        self._services.scheduler.request_blocks(miss.scheduler_id, keys)
        self._driver.start_demands(self.reply)
