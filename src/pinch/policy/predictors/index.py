"""Queues reads for the prediction process, and turns its forecasts into plans."""

import functools
from collections import deque
from collections.abc import Callable, Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import CHUNK_BYTES, count_blocks
from pinch.model.manifest import MAX_PATH_BYTES, Entry, File
from pinch.policy.inference import source
from pinch.policy.inference.protocol import NO_STREAM, PATH_ENCODING, Forecast
from pinch.policy.predictors.arbiter import Arbiter
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import History, Run
from pinch.policy.scheduler.plan import CREDIT_PER_USED_BLOCK, TRUSTED_ACCURACY, Plan, Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.scheduler.waste import SourceStatistics

MAX_QUEUED_READ_COUNT = 1024
MAX_PLAN_COUNT = 8
MAX_INITIAL_BLOCKS = 256
MIN_JUMP_COUNT = 2  # Of recent missed jumps, for the reads to be sent.
DIVERGENCE_JUMP_COUNT = 4  # The same, while a trace is replayed.
MIN_SCAN_BYTES = 8 * CHUNK_BYTES  # Beside reading this much, the miss at the file's start costs little.
MAX_LATE_READ_COUNT = 3  # Of a run. A later read that waits for a guess is part of a scan.
CLAIMING_EXTENT_COUNT = 4
MAX_MISS_AGE = 128  # In accesses. Later reads are sent only if a forecast has named them.
JUMP_DECAY = 0.99  # For each read that a replay plan explains.
EXTRA_WINDOW_FRACTION = 0.08  # Of the blocks predicted so far, beyond what the reader's pace needs.
MAX_METADATA_READ_BYTES = 8 << 10
MIN_WASTED_BLOCKS = 512
RETRY_BLOCKS_PER_ACCESS = 1 / 8  # So that forecasts resume in a later phase of the analysis.
TRUSTED_BLOCKS = 128
LEAD_LATENCY_MULTIPLE = 4


def overlaps_extent(read: source.Read, extent: source.Extent) -> bool:
    path, offset, length = extent
    return path == read.path and offset < read.offset + read.length and read.offset < offset + length


class IndexPredictor:
    priority = Priority.HINT  # The inference process needs every read.

    def __init__(self, history: History, scheduler: Scheduler, arbiter: Arbiter) -> None:
        # Called when there are reads to take, with whether one of them was not predicted.
        self.on_reads: Callable[[bool], None] = lambda is_urgent: None
        # Called at a miss that may be the first of a loop.
        self.on_first_jump: Callable[[], None] = lambda: None
        self._history = history
        self._scheduler = scheduler
        self._arbiter = arbiter
        self._file = File(-1, b"", Entry(0, 0, 0))  # The last that was read.
        self._path = ""
        self._queue: deque[source.Read] = deque(maxlen=MAX_QUEUED_READ_COUNT)
        self._is_useful = False
        self._jump_count = 0.0
        self._missed_run: Run | None = None  # The last that `_jump_count` counts.
        self._plans: dict[int, Plan] = {}
        self._pending_extents: dict[Plan, deque[source.Extent]] = {}  # Of plans that a forecast may continue.
        self._unclaimed_heads: dict[Plan, list[source.Extent]] = {}  # Of plans whose reader has not begun.
        self._miss_index = 0  # The access index of the last miss outside a scan.

    def propose_plans(self, read: Observation) -> Proposals:
        """Forecasts arrive later, through `apply_forecast`."""
        self.observe(read)
        return iter(())

    def observe(self, read: Observation) -> None:
        access, matched_plans = read.access, read.plans
        own_plans = [plan for plan in matched_plans if plan.prediction.priority == Priority.LOOKAHEAD]
        if read.priority < Priority.READ:
            self._jump_count *= JUMP_DECAY
            self._queue_read(access, None)
            return
        scheduler = self._scheduler
        # A guess may have fetched the start of a run, and the rest of it still misses.
        run = self._history.run
        is_jump = run.access_count == 1 or (run.start > 0 and run.length < MIN_SCAN_BYTES)
        # Without a request, the reader has copied the block: from the page cache, if it is in the disk tier.
        is_waiting = scheduler.request_count > 0
        # A wait for a guess helps a search that runs anyway, but does not justify starting the process.
        may_be_late = self._is_useful and is_jump and run.access_count <= MAX_LATE_READ_COUNT
        is_late = is_waiting and (read.is_on_disk or (may_be_late and not (own_plans or read.is_cached)))
        # A plan that names a read without having fetched it has lost its position or its credit.
        is_missed = read.is_absent or is_late or (read.is_costly and not own_plans)
        is_predicted = not is_missed and any(plan.prediction.source != "lookahead" for plan in own_plans)
        self._queue_read(access, is_predicted, is_missed)
        if not own_plans:
            self._claim_plan(self._queue[-1])
        if is_missed and is_jump:
            self._miss_index = scheduler.access_index
        for plan in own_plans:
            self._limit_credit(plan)
        is_scan_start = not access.offset and access.file.entry.size >= MIN_SCAN_BYTES
        if (
            not self._is_useful
            and is_jump
            and is_missed
            and not is_scan_start
            and run is not self._missed_run
        ):
            self._jump_count, self._missed_run = self._jump_count + 1, run
            is_replaying = any(
                plan.prediction.is_exhaustive
                and plan.accuracy > TRUSTED_ACCURACY
                and plan.prediction.priority < Priority.READ
                for plan in scheduler.plans
            )
            self._is_useful = round(self._jump_count) >= (
                DIVERGENCE_JUMP_COUNT if is_replaying else MIN_JUMP_COUNT
            )
            if not is_replaying:
                self.on_first_jump()
        if self._is_useful and (own_plans or scheduler.access_index - self._miss_index < MAX_MISS_AGE):
            self.on_reads(is_missed)

    def observe_confirmed(self, access: Access, prediction: Prediction) -> None:
        """See a read of a stream that follows `prediction`. Its next scored read announces it."""
        is_predicted = prediction.priority == Priority.LOOKAHEAD and prediction.source != "lookahead"
        self._queue_read(access, None if prediction.priority < Priority.READ else is_predicted)

    def observe_repeat(self, access: Access) -> None:
        """See a read that touches no new block."""
        self._queue_read(access, None)

    def observe_same_blocks(self, offset: int, length: int, stream: int) -> None:
        if self._is_useful:
            file = self._file
            self._queue.append(
                source.Read(self._path, file.entry.size, offset, length, stream, None, False, file.ordinal)
            )

    def observe_inline_file(self, file: File) -> None:
        """See a read of a file whose content is in the manifest."""
        last = self._file, self._path
        self._queue_read(Access(0, file, 0, file.entry.size, 0), None)
        self._file, self._path = last

    @property
    def queued_read_count(self) -> int:
        return len(self._queue)

    def forget_reads(self) -> None:
        self._queue.clear()
        self._plans = {key: plan for key, plan in self._plans.items() if plan.is_active}
        self._pending_extents = {
            plan: extents for plan, extents in self._pending_extents.items() if plan.is_active
        }

    def take_reads(self) -> list[source.Read]:
        reads = list(self._queue)
        self._queue.clear()
        return reads

    def apply_forecast(self, forecast: Forecast) -> None:
        scheduler, source = self._scheduler, forecast.source
        self._pending_extents = {
            plan: other for plan, other in self._pending_extents.items() if plan.is_active
        }
        if (plan := self._plans.get(forecast.forecast_id)) in self._pending_extents:
            self._pending_extents[plan] += forecast.extents
            if forecast.stream != NO_STREAM:
                self._assign_stream(plan, forecast.stream)
            plan.prediction.min_reorder_count = max(plan.prediction.min_reorder_count, forecast.reorder_count)
            return
        if not forecast.extents:
            for key in self._plans.keys() & forecast.replaced_ids:
                self._arbiter.cancel_plan(self._plans.pop(key))
            return
        discount = scheduler.link.waste_discount if source == "lookahead" else 1
        # Most forecast blocks go unused if the right rows are read in another order.
        if scheduler.is_wasteful(
            source,
            max(2 / forecast.used_share - 1, discount),
            MIN_WASTED_BLOCKS + RETRY_BLOCKS_PER_ACCESS * scheduler.access_index,
        ):
            for plan in self._plans.values():
                if plan.prediction.source == source:
                    self._arbiter.cancel_plan(plan)
            return
        extents, confident_count = self._skip_read_extents(forecast), forecast.confident_count
        blocks = sum(count_blocks(min(length, CHUNK_BYTES)) + 1 for _, _, length in extents[:confident_count])
        # A new group starts with little evidence, but a wrong guess costs less than the misses that test it.
        used_blocks = scheduler.statistics.get(source, SourceStatistics()).used_blocks
        blocks = max(
            blocks, int(min(used_blocks * EXTRA_WINDOW_FRACTION, scheduler.link.round_trip_blocks / 3))
        )
        pending = deque(extents)
        prediction = Prediction(
            source,
            Priority.LOOKAHEAD,
            self._resolve_extents(pending, is_open=source == "lookahead"),
            min(blocks, MAX_INITIAL_BLOCKS * (1 + (source == "lookahead"))),
            is_exhaustive=True,
            stream=forecast.stream,
            is_persistent=forecast.stream == NO_STREAM,
            is_confident=True,  # Being replaced early says nothing against a forecast.
            min_reorder_count=forecast.reorder_count,
            waste_penalty=CREDIT_PER_USED_BLOCK * forecast.used_share**2 / discount,
        )
        replaced = [self._plans.pop(key) for key in forecast.replaced_ids if key in self._plans]
        self._plans = {key: plan for key, plan in self._plans.items() if plan.is_active}
        if len(self._plans) >= MAX_PLAN_COUNT + scheduler.stream_count:
            replaced.append(self._plans.pop(next(iter(self._plans))))
        if not forecast.is_ordered:
            prediction.min_window_blocks = prediction.initial_blocks = min(blocks, scheduler.max_plan_blocks)
        continued_plans = replaced if forecast.is_continuation else []
        continued_plan = max(continued_plans, key=lambda other: other.credit, default=None)
        plan = self._plans[forecast.forecast_id] = self._arbiter.start_plan(prediction, continued_plan)
        self._pending_extents[plan] = pending
        self._unclaimed_heads = {
            other: head for other, head in self._unclaimed_heads.items() if other.is_active
        }
        if forecast.stream == NO_STREAM:
            self._unclaimed_heads[plan] = extents[:CLAIMING_EXTENT_COUNT]
        for other in replaced:
            self._arbiter.cancel_plan(other)

    def _claim_plan(self, read: source.Read) -> None:
        """A stream that reads the start of a pending task's plan follows it, before the process can tell."""
        for plan, head in self._unclaimed_heads.items():
            if plan.is_active and any(overlaps_extent(read, extent) for extent in head):
                self._assign_stream(plan, read.stream)
                return

    def _assign_stream(self, plan: Plan, stream: int | None) -> None:
        plan.prediction.stream, plan.prediction.is_persistent = stream, False
        plan.last_access_index = self._scheduler.access_index
        self._unclaimed_heads.pop(plan, None)

    def _queue_read(self, access: Access, is_predicted: bool | None, is_missed: bool = False) -> None:
        if access.file is not self._file:
            self._file, self._path = access.file, access.file.path.decode(PATH_ENCODING)
        size = access.file.entry.size
        read = source.Read(
            self._path,
            size,
            access.offset,
            access.length,
            access.stream,
            is_predicted,
            is_missed,
            access.file.ordinal,
            access.is_inferred,
        )
        self._queue.append(read)

    def _limit_credit(self, plan: Plan) -> None:
        """Bound what is wasted if the analysis stops before the index ends."""
        scheduler = self._scheduler
        confirmed_blocks = scheduler.statistics[plan.prediction.source].used_blocks
        required_blocks = plan.get_required_blocks(LEAD_LATENCY_MULTIPLE * scheduler.link.latency_seconds)
        required_blocks += plan.pinned_count - plan.lead_count  # Those that wait for slower readers.
        plan.credit = min(
            plan.credit, max(required_blocks + confirmed_blocks * EXTRA_WINDOW_FRACTION, TRUSTED_BLOCKS)
        )

    def _skip_read_extents(self, forecast: Forecast) -> list[source.Extent]:
        """Drop what the analysis has read while the forecast was computed, and mark it as predicted."""
        extents, head_count = forecast.extents, 2 * len(self._queue) + 8
        head = extents[:head_count]
        reached_index = 0
        reads = list(self._queue)
        for read_index, read in enumerate(reads):
            if read.is_predicted is None or forecast.stream not in (None, read.stream):
                continue
            # A library reads a node of its chunk index earlier than the forecast names it.
            stop = reached_index + (32 if read.length > MAX_METADATA_READ_BYTES else 4)
            for index in range(max(reached_index - 8, 0), min(stop, len(head))):
                if overlaps_extent(read, head[index]):
                    reads[read_index] = read._replace(is_predicted=True)
                    reached_index = max(reached_index, index)
                    break
        self._queue.clear()
        self._queue.extend(reads)
        return extents[reached_index:]

    def _resolve_extents(self, extents: deque[source.Extent], is_open: bool) -> Iterator[Extent | None]:
        """While `is_open`, further extents may be appended."""
        find_file = functools.lru_cache(16)(self._history.manifest.find_file)
        while extents or is_open:
            if not extents:
                yield None
                continue
            path, offset, length = extents.popleft()
            if len(path) > MAX_PATH_BYTES:
                return
            if file := (yield from wait_for_pages(find_file, path.encode(PATH_ENCODING, "replace"))):
                yield file, offset, length
