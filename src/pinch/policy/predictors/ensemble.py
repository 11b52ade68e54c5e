"""Feeds each read to the history, the predictors and the trace, and their proposals to the arbiter."""

from collections.abc import Sequence

from pinch.model.access import Access
from pinch.model.manifest import Manifest
from pinch.model.protocol import TraceSummary
from pinch.policy.predictors.arbiter import Arbiter
from pinch.policy.predictors.base import Predictor, Priority
from pinch.policy.predictors.density import DensityPredictor
from pinch.policy.predictors.directory import DirectoryPredictor
from pinch.policy.predictors.followers import Followers
from pinch.policy.predictors.hint import HintPredictor
from pinch.policy.predictors.history import History
from pinch.policy.predictors.index import IndexPredictor
from pinch.policy.predictors.interleave import InterleavePredictor
from pinch.policy.predictors.replay import ReplayPredictor
from pinch.policy.predictors.run_length import RunLengthPredictor
from pinch.policy.predictors.shift import ShiftPredictor
from pinch.policy.predictors.substitution import SubstitutionPredictor
from pinch.policy.predictors.table import TablePredictor
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.scheduler.tracker import NewBlocks

PREDICTOR_NAMES = ("replay", "lookahead", "shift", "run-length", "density")
VISIT_BYTES = 800  # With its file's entry, and its share of the predictors' tables.
QUEUED_READ_BYTES = 250


class Ensemble:
    def __init__(
        self,
        manifest: Manifest,
        traces: TraceLibrary,
        scheduler: Scheduler,
        file_id_base: int,
        predictor_names: Sequence[str],
    ) -> None:
        self._scheduler = scheduler
        self._history = history = History(manifest, traces, scheduler, file_id_base)
        self._arbiter = Arbiter(scheduler, file_id_base)
        self._followers = Followers(scheduler)
        self.hints = HintPredictor(manifest, self._arbiter)
        self.index = IndexPredictor(history, scheduler, self._arbiter)
        self.table = TablePredictor(history)
        self._replay = ReplayPredictor(history)
        self._predictor_names = predictor_names
        self._failed_types: set[type] = set()
        self._create_predictors()

    @property
    def memory_bytes(self) -> int:
        return VISIT_BYTES * len(self._history.all_visits) + QUEUED_READ_BYTES * self.index.queued_read_count

    def forget_reads(self) -> None:
        """Free what was learned from the reads so far. Plans go on."""
        for release in self._density.regions.propose_releases(releases_all=True):
            self._arbiter.accept_proposal(release)
        self._history.forget_reads()
        self._followers.clear()
        self.index.forget_reads()
        read_cached, self.table = self.table.read_cached, TablePredictor(self._history)
        self.table.read_cached = read_cached
        self._create_predictors()

    def _create_predictors(self) -> None:
        history = self._history
        self._density = DensityPredictor(history)
        predictors: list[tuple[str, Predictor]] = [
            ("replay", self._replay),
            ("lookahead", self.index),
            ("run-length", RunLengthPredictor(history)),
            ("lookahead", self.table),
            ("shift", ShiftPredictor(history)),
            ("shift", InterleavePredictor(history)),
            ("replay", SubstitutionPredictor(history)),
            ("density", DirectoryPredictor(history)),
            ("density", self._density),
        ]
        self._predictors = [
            predictor
            for name, predictor in predictors
            if name in self._predictor_names and type(predictor) not in self._failed_types
        ]

    def start_trace(self, summary: TraceSummary, is_same_command: bool) -> None:
        """Follow the best matching trace from its start."""
        if self._replay in self._predictors:
            self._arbiter.start_plan(self._replay.predict_start(summary, is_same_command))

    def observe(self, access: Access, blocks: NewBlocks | None) -> None:
        """`blocks` is the result of `Scheduler.record_read`."""
        history, arbiter, follower = self._history, self._arbiter, self._followers.get(access.stream)
        if follower is None:
            history.add_visit(access.file, access.offset, access.length, access.stream)
        if blocks is None:
            self.index.observe_repeat(access)
            history.extend_run(access.file, access.offset, access.length)
            return
        if follower is None:
            history.add_access(access)
            history.visits[0].needs_fetch |= blocks.needs_fetch
        else:
            follower.accesses.append(access)
            if self._followers.confirm_read(follower, access, blocks):
                self.index.observe_confirmed(access, follower.plans[0].prediction)
                if blocks.uncached_count:
                    self._replay.record_source(follower.plans)
                history.traces.record_access(access)
                return
        read = arbiter.score_plans(access, blocks, 1 if follower else history.run.access_count)
        for item in self._followers.record_scored_read(read):
            history.add_visit(item.file, item.offset, item.length, item.stream)
            history.add_access(item)
            history.visits[0].needs_fetch |= read.is_absent
            if item is not access:
                self._replay.record_read(item)
        for release in self._density.regions.propose_releases():
            arbiter.accept_proposal(release)
        max_priority = Priority.LOOKAHEAD if access.stream in self._followers else Priority.NONE
        for predictor in self._predictors:
            try:
                if predictor.priority <= read.priority and predictor.priority <= max_priority:
                    for proposal in predictor.propose_plans(read):
                        if arbiter.accept_proposal(proposal):
                            read = read._replace(priority=min(read.priority, predictor.priority))
            except Exception as error:
                self._predictors = [other for other in self._predictors if other is not predictor]
                self._failed_types.add(type(predictor))
                self._scheduler.on_error(error)
        history.traces.record_access(access)

    def observe_same_blocks(self, offset: int, length: int, stream: int) -> None:
        """See a read of the same blocks as the last. Small rows and page faults are mostly such reads."""
        self.index.observe_same_blocks(offset, length, stream)
        if stream not in self._followers and (visits := self._history.visits):
            self._history.add_visit(visits[0].file, offset, length, stream)
