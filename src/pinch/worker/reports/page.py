"""Renders a run as one HTML page, which has no script and loads nothing."""

import jinja2

from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.model.timeline import decode_timeline
from pinch.worker.reports.advice import create_advice
from pinch.worker.reports.charts import TimelineCharts
from pinch.worker.reports.formatting import format_command, format_duration, format_share, format_time
from pinch.worker.reports.history import RecordedRun

SOURCE_DESCRIPTIONS = {
    "hint": "Announced with dataset.prefetch",
    "read": "The rest of a large read",
    "replay": "A similar run's trace, or an earlier pass",
    "index": "Offsets inferred from data that was read",
    "layout": "An HDF5 or Zarr chunk layout",
    "stride": "A repeating step between offsets",
    "listing": "The next files of a directory",
    "subset": "The next files of a directory, of which some are skipped",
    "table": "Files that a text table names",
    "grid": "The next chunk files along an axis",
    "collection": "Small files that are read in random order",
    "transfer": "Another run's subject, applied to this one",
    "iteration": "The previous file's reads, applied to this one",
    "loop": "The previous file's reads, applied to the next ones",
    "extent": "The rest of a read that the kernel split",
    "interleave": "Several files or rows read in turn",
    "whole-file": "The rest of a small file whose start was read",
    "readahead": "A sequential scan",
    "directory": "The small files and headers beside a file that was opened",
    "retention": "Chunks that random reads may return to",
    "fill": "The rest of a chunk with dense misses",
    "stream": "The next chunks of a region with dense misses",
}


def render_page(run: RecordedRun) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters |= {
        "command": format_command,
        "count": "{:,}".format,
        "duration": format_duration,
        "share": format_share,
        "size": format_size,
        "time": format_time,
    }
    timeline = decode_timeline(run.timeline)
    predictors = [
        {
            "name": name,
            "description": SOURCE_DESCRIPTIONS.get(name.removesuffix("-offsets"), ""),
            "prefetched_bytes": predictor.prefetched_blocks * BLOCK_BYTES,
            "used_bytes": predictor.used_blocks * BLOCK_BYTES,
        }
        for name, predictor in sorted(run.predictors.items(), key=lambda item: -item[1].used_blocks)
        if predictor.prefetched_blocks
    ]
    return environment.get_template("page.html").render(
        run=run,
        timeline=timeline,
        charts=timeline and TimelineCharts(timeline),
        advice=create_advice(run, timeline),
        predictors=predictors,
    )
