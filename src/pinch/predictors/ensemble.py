"""Feeds each read to the scheduler, the predictors and the trace."""

from pinch.model.access import Access, get_block_keys
from pinch.predictors.base import Context, Predictor
from pinch.predictors.hint import HintPredictor
from pinch.predictors.replay import ReplayPredictor


class Ensemble:
    def __init__(self, context: Context, is_enabled: bool) -> None:
        self._context = context
        self.hints = HintPredictor(context)
        self.replay = ReplayPredictor(context)
        self._predictors: list[Predictor] = [self.replay] if is_enabled else []

    def observe(self, access: Access) -> None:
        context = self._context
        keys = get_block_keys(context.file_id_base + access.file.ordinal, access.offset, access.length)
        matched_plans = context.scheduler.observe_read(access.stream, keys, access.time)
        if matched_plans is None:
            return
        for predictor in self._predictors:
            predictor.observe(access, matched_plans)
        context.traces.record_access(access)
