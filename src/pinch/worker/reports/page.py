"""Renders a run as one HTML page, which has no script and loads nothing."""

import jinja2

from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.model.timeline import decode_timeline
from pinch.worker.reports.advice import create_advice
from pinch.worker.reports.charts import TimelineCharts
from pinch.worker.reports.formatting import format_command, format_duration, format_share, format_time
from pinch.worker.reports.history import RecordedRun
from pinch.worker.reports.time_account import format_cpu_times, list_account_rows

SOURCE_DESCRIPTIONS = {
    "hint": "Announced with dataset.prefetch",
    "read": "The rest of a large read",
    "replay": "A similar run's trace, an earlier pass or the previous subject",
    "lookahead": "A sequence in the analysis's memory",
    "layout": "An HDF5 or Zarr chunk layout",
    "table": "Files that a text table names",
    "shift": "Earlier reads under a constant shift of file, chunk or offset",
    "run-length": "The rest of a scan, or of a read that the kernel split",
    "density": "Whole chunks or files where misses are dense",
}


def load_template(name: str) -> jinja2.Template:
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
    return environment.get_template(name)


def render_page(run: RecordedRun) -> str:
    timeline = decode_timeline(run.timeline)
    predictors = [
        {
            "name": name,
            "description": SOURCE_DESCRIPTIONS.get(name, ""),
            "prefetched_bytes": predictor.prefetched_blocks * BLOCK_BYTES,
            "used_bytes": predictor.used_blocks * BLOCK_BYTES,
        }
        for name, predictor in sorted(run.predictors.items(), key=lambda item: -item[1].used_blocks)
        if predictor.prefetched_blocks
    ]
    return load_template("page.html").render(
        run=run,
        timeline=timeline,
        charts=timeline and TimelineCharts(timeline),
        advice=create_advice(run, timeline),
        predictors=predictors,
        account_rows=list_account_rows(run),
        cpu_times=format_cpu_times(run),
    )
