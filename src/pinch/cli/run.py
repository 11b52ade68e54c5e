"""`pinch run` for click, which parses only the command lines that `parse_ordinary_arguments` does not."""

from typing import Any

import click

from pinch.cli._analysis import AnalysisCommand, analysis_argument
from pinch.cli._run import run_command
from pinch.cli._run_options import OPTIONS
from pinch.worker.ipc.settings import DEFAULT_STALL_TIMEOUT_SECONDS

CLICK_SETTINGS: dict[str, dict[str, Any]] = {
    "--with": {"multiple": True},
    "--stall-timeout": {
        "type": click.FloatRange(0, min_open=True),
        "default": DEFAULT_STALL_TIMEOUT_SECONDS,
        "show_default": True,
    },
    "--background-timeout": {"type": float},
    "--report": {"type": click.File("wb", lazy=False)},
}


@click.command(cls=AnalysisCommand)
@click.argument("reference", metavar="NAME[@VERSION]")
@analysis_argument
def command(**parameters: Any) -> None:
    """Run COMMAND against one version of a dataset.

    Options after the start of COMMAND are its own. In an argument, {data} ($PINCH_DATA) is the mounted
    version, {url} is its pinch:// URL, and {results} ($PINCH_RESULTS) is an empty directory for the results.
    {http} and {s3} are URLs of the version on loopback, and without {data} need no mount.
    No process outlives the run. The exit status is COMMAND's own, 69 if data was unavailable, 74 if output
    may be incomplete, or 75 if the run was refused.
    """
    run_command(**parameters)


command.params += [
    click.Option(
        [flag, name], metavar=metavar, is_flag=metavar is None, help=text, **CLICK_SETTINGS.get(flag, {})
    )
    for flag, (name, metavar, text) in OPTIONS.items()
]
