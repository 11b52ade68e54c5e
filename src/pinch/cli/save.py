"""`pinch save`."""

from pathlib import Path

import click

from pinch.cli._datasets import (
    exclude_option,
    json_option,
    processes_option,
    refuse_empty_path,
    timeout_option,
)
from pinch.cli._publishing import into_option, overwrite_option, publish_and_print
from pinch.tools.cluster.administration import parse_dataset_name
from pinch.tools.publisher.derivation import Derivation, parse_version_path
from pinch.tools.publisher.publish import PublishOptions
from pinch.tools.publisher.run_output import (
    RunOutput,
    create_provenance,
    find_successful_run,
    get_output_directory,
    lock_output,
)
from pinch.tools.publisher.save_conflicts import record_save
from pinch.tools.publisher.virtual_datasets import check_virtual_datasets


@click.command()
@click.argument("selector", metavar="RUN", callback=refuse_empty_path)
@click.argument("name")
@click.option(
    "--from",
    "source_directory",
    metavar="DIRECTORY",
    callback=refuse_empty_path,
    help="The results, if the run wrote them outside {data}.  [default: the run's output directory]",
)
@into_option
@overwrite_option
@exclude_option
@click.option(
    "--allow-damage", is_flag=True, expose_value=False, help="Has no effect: no save inherits a damaged file."
)
@processes_option
@timeout_option
@json_option
def command(
    selector: str,
    name: str,
    source_directory: str | None,
    into: str | None,
    overwrite: bool,
    exclude: tuple[str, ...],
    processes: int | None,
    timeout: float,
    as_json: bool,
) -> None:
    """Add a successful run's output to the dataset NAME, and print NAME@VERSION.

    RUN is its output directory, a file from `pinch run --report`, or the start of an ID from `pinch runs`.
    The version records the run's input versions and command, which every reader of NAME can see.
    """
    run, name = find_successful_run(selector), parse_dataset_name(name)
    directory = b"" if into is None else parse_version_path(into, "--into")
    derivation = Derivation(directory=directory, overwrites=overwrite, creates_dataset=True)
    source_directory = source_directory or get_output_directory(run)
    with lock_output(run, source_directory) as output:
        source = RunOutput(run, Path(source_directory), exclude, directory, output)
        options = PublishOptions(
            source.add_removals(derivation, name),
            create_provenance(run, output),
            process_count=processes,
            timeout_seconds=timeout,
            check_commit=source.check_commit,
            check_base=source.check_base,
        )
        run_dataset_name = (run.version or "").partition("@")[0]
        check_virtual_datasets(source, output and output.path, run_dataset_name, name, directory)
        result = publish_and_print(source, name, options, as_json)
        if result.is_new and source.applies_removals and output:
            record_save(output.path, result.version)
