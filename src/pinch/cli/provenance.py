"""`pinch provenance`."""

import click

from pinch.cli._datasets import call_with_version, json_option, timeout_option
from pinch.cli._output import print_json
from pinch.cli.versions import describe_provenance
from pinch.model.names import parse_location
from pinch.model.protocol import Provenance
from pinch.tools.publisher.provenance import find_writer
from pinch.worker.reports.formatting import format_time, print_fields

CONTINUATION_NOTE = "The run has continued an output directory, so an earlier run may be the writer"
ADOPTION_NOTE = "`pinch output adopt` has accepted the files, so they may have been changed after the run"


@click.command()
@click.argument("location", metavar="NAME[@VERSION]/PATH")
@timeout_option
@json_option
def command(location: str, timeout: float, as_json: bool) -> None:
    """Show the run that wrote a file of `pinch save` or of a study: its inputs, command, user and time.

    PATH may be a directory if one run wrote all of its files.
    """
    reference, path = parse_location(location)
    writer = call_with_version(lambda pool, tree: find_writer(tree, path), reference, timeout)
    if as_json:
        print_json(
            describe_provenance(Provenance(writer.inputs, writer.command))
            | {
                "user": writer.user,
                "ended_at": writer.ended_at or None,
                "run_id": writer.run_id,
                "task": writer.task_name or None,
                "attempt": writer.attempt_number or None,
                "has_earlier_runs": writer.has_earlier_runs,
                "is_adopted": writer.is_adopted,
            }
        )
        return
    print_fields(
        [
            *(("Input", f"{label}, manifest digest {digest}") for label, digest in writer.inputs.items()),
            ("Command", writer.command or "unknown"),
            ("User", writer.user or "unnamed"),
            ("Ended", format_time(writer.ended_at) if writer.ended_at else "unknown"),
            ("Run", writer.run_id),
            ("Task", writer.task_name and f"{writer.task_name}, attempt {writer.attempt_number}"),
            ("Note", writer.has_earlier_runs * CONTINUATION_NOTE),
            ("Note", writer.is_adopted * ADOPTION_NOTE),
        ]
    )
