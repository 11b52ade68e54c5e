"""Feeds each read to the scheduler, the predictors and the trace."""

from collections.abc import Sequence

from pinch.model.access import Access
from pinch.model.protocol import TraceSummary
from pinch.policy.predictors.base import Context, Predictor, Priority, is_covered
from pinch.policy.predictors.collection import CollectionPredictor
from pinch.policy.predictors.directory import DirectoryPredictor
from pinch.policy.predictors.grid import GridPredictor
from pinch.policy.predictors.hint import HintPredictor
from pinch.policy.predictors.index import IndexPredictor
from pinch.policy.predictors.interleave import InterleavePredictor
from pinch.policy.predictors.listing import ListingPredictor
from pinch.policy.predictors.region import RegionPredictor
from pinch.policy.predictors.replay import ReplayPredictor
from pinch.policy.predictors.retention import RetentionPredictor
from pinch.policy.predictors.sequential import SequentialPredictor
from pinch.policy.predictors.stride import StridePredictor
from pinch.policy.predictors.table import TablePredictor
from pinch.policy.predictors.transfer import TransferPredictor
from pinch.policy.scheduler.plan import Plan
from pinch.policy.scheduler.scheduler import NewBlocks

PREDICTOR_NAMES = (
    "replay",
    "index",
    "interleave",
    "stride",
    "table",
    "grid",
    "listing",
    "collection",
    "transfer",
    "sequential",
    "retention",
    "region",
    "directory",
)


class Ensemble:
    def __init__(self, context: Context, predictor_names: Sequence[str]) -> None:
        self._context = context
        self.hints = HintPredictor(context)
        self.index = IndexPredictor(context)
        self.table = TablePredictor(context)
        self._replay = ReplayPredictor(context)
        self._retention = RetentionPredictor(context)
        predictors: dict[str, Predictor] = {
            "replay": self._replay,
            "index": self.index,
            "interleave": InterleavePredictor(context),
            "stride": StridePredictor(context),
            "table": self.table,
            "grid": GridPredictor(context),
            "listing": ListingPredictor(context),
            "collection": CollectionPredictor(context),
            "transfer": TransferPredictor(context),
            "sequential": SequentialPredictor(context),
            "retention": self._retention,
            "region": RegionPredictor(context),
            "directory": DirectoryPredictor(context),
        }
        self._predictors = [predictors[name] for name in predictor_names]

    def start_trace(self, summary: TraceSummary, is_same_command: bool) -> None:
        """Follow the best matching trace from its start."""
        if self._replay in self._predictors:
            self._replay.start_trace(summary, is_same_command)

    def observe(self, access: Access, blocks: NewBlocks | None) -> None:
        """`blocks` is the result of `Scheduler.record_read`."""
        context = self._context
        context.runs.add_visit(access.file, access.offset, access.length, access.stream)
        if blocks is None:
            self.index.observe_repeat(access)
            context.runs.extend_run(access.file, access.offset, access.length)
            return
        matched_plans = context.scheduler.match_plans(blocks, access.time)
        context.runs.add_access(access, context.scheduler.stream_count)
        self._retention.expire_chunks()
        for predictor in self._choose_predictors(access, matched_plans):
            try:
                predictor.observe(access, matched_plans)
            except Exception as error:
                self._predictors = [other for other in self._predictors if other is not predictor]
                context.scheduler.on_error(error)
        context.traces.record_access(access)

    def observe_same_blocks(self, offset: int, length: int, stream: int) -> None:
        """See a read of the same blocks as the last. Small rows and page faults are mostly such reads."""
        self.index.observe_same_blocks(offset, length, stream)
        if visits := self._context.runs.visits:
            self._context.runs.add_visit(visits[0].file, offset, length, stream)

    def _choose_predictors(self, access: Access, matched_plans: list[Plan]) -> list[Predictor]:
        """The density of reads predicts nothing while they are random, or while an index explains them."""
        if is_covered(matched_plans, Priority.STRIDE) and not is_covered(matched_plans, Priority.INDEX):
            return [self.index] if self.index in self._predictors else self._predictors
        if self.index.is_following(access.file):
            is_explained = any(
                plan.has_explained_read and plan.credit and plan.prediction.priority == Priority.INDEX
                for plan in matched_plans
            )
            kinds = (IndexPredictor,) + (StridePredictor, SequentialPredictor) * (not is_explained)
            return [predictor for predictor in self._predictors if isinstance(predictor, kinds)]
        if self._retention.is_active:
            return [predictor for predictor in self._predictors if not isinstance(predictor, RegionPredictor)]
        return self._predictors
