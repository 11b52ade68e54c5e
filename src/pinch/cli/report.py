"""`pinch report`."""

import click

from pinch.common.errors import UsageError
from pinch.worker.reports.history import find_run


@click.command()
@click.argument("selector", metavar="[RUN]", required=False)
@click.option("--study", "study_name", metavar="NAME", help="Describe the tasks of this study instead.")
@click.option(
    "-o", "--output", metavar="FILE", help="Write here, or to - for stdout. [default: pinch-run-ID.html]"
)
def command(selector: str | None, study_name: str | None, output: str | None) -> None:
    """Write a self-contained HTML page about a run or a study.

    RUN is the start of an ID from `pinch runs`, or a file from `pinch run --report`. The default is the last
    run. It prints the page's path. The page shows the run's command and some of the paths that it read.
    """
    if study_name is None:
        from pinch.worker.reports.page import render_page

        page = render_page(run := find_run(selector))
        output = output or f"pinch-run-{run.run_id or 'report'}.html"
    elif selector is None:
        from pinch.cli.study import load_study
        from pinch.worker.reports.study_page import render_study_page

        page = render_study_page(study := load_study(study_name))
        output = output or f"pinch-study-{study.name}.html"
    else:
        raise UsageError("pass either RUN or --study")
    try:
        with click.open_file(output, "wb") as file:
            file.write(page.encode())
    except OSError as error:
        raise UsageError(f"cannot write {output}: {error.strerror}") from None
    if output != "-":
        click.echo(output)
