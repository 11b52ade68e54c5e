"""Builds the run's final record."""

import time

from pinch.model.timeline import LookaheadState
from pinch.worker.agent.session import Services, Session
from pinch.worker.agent.timeline import TimelineRecorder
from pinch.worker.ipc.messages import Failure, PredictorReport, Report


def create_report(
    services: Services,
    sessions: list[Session],
    timeline: TimelineRecorder,
    lookahead_state: LookaheadState,
    cpu_seconds: dict[str, float],
    exit_status: int,
) -> Report:
    record, scheduler = services.record, services.scheduler
    version = sessions[0].version if sessions else None
    predictors: dict[str, PredictorReport] = {}
    for source, statistics in scheduler.statistics.items():
        mechanism = source.partition(".")[0]
        total = predictors.get(mechanism, PredictorReport(0, 0))
        predictors[mechanism] = PredictorReport(
            total.prefetched_blocks + statistics.prefetched_blocks, total.used_blocks + statistics.used_blocks
        )
    report = Report(
        version=version.label if version else None,
        manifest_digest=version.manifest_digest if version else None,
        input_versions={session.version.label: session.version.manifest_digest for session in sessions},
        version_bytes=sum(session.version.size for session in sessions),
        status="failed" if exit_status else "succeeded",
        exit_status=exit_status,
        missing_chunks=record.missing_chunks,
        read_count=record.read_count,
        miss_count=record.miss_count,
        bytes_read=record.bytes_read,
        bytes_fetched=record.bytes_fetched,
        bytes_from_peers=services.fetcher.sharing.bytes_from_peers,
        bytes_from_caches=services.fetcher.sharing.bytes_from_caches,
        bytes_reused=record.bytes_reused,
        distinct_bytes_read=sum(session.limit.read_blocks.size for session in sessions),
        distinct_bytes_fetched=sum(session.limit.fetched_blocks.total_bytes for session in sessions),
        unused_prefetch_bytes=scheduler.unused_prefetch_bytes,
        stall_seconds=record.stall_meter.get_total_seconds(time.monotonic()),
        stalls=record.stall_meter.create_reports(),
        cpu_seconds=cpu_seconds,
        cache_budget_bytes=services.budget.total_bytes,
        peak_cache_bytes=services.budget.get_used_bytes(scheduler.cache.peak_slot_count),
        predictors=predictors,
        has_unlogged_reads=record.has_unlogged_reads and bool(services.settings.path_log),
        timeline=timeline.encode_timeline(
            sum(session.limit.max_bytes for session in sessions),
            services.settings.is_prefetch_enabled,
            lookahead_state,
        ),
    )
    if record.failure is not None:
        report.mark_unavailable(Failure.from_error(record.failure).text)
    return report
