"""`pinch output`."""

import os

import click

from pinch.common.errors import UsageError
from pinch.common.system.notices import print_notice
from pinch.model.names import format_list, is_immutable_version, parse_reference
from pinch.worker.outputs.acceptance import adopt_output
from pinch.worker.outputs.state import MAX_LISTED_PATH_COUNT


@click.group()
def command() -> None:
    """Manage the directories that runs and mounts write."""


@command.command("adopt")
@click.argument("directory", type=click.Path(exists=True, file_okay=False))
@click.option(
    "--with",
    "references",
    metavar="NAME@NUMBER",
    multiple=True,
    help="Record that the results also come from this version. Repeat it for each other dataset.",
)
def adopt_command(directory: str, references: tuple[str, ...]) -> None:
    """Accept DIRECTORY as it is, so that mounts continue it and `pinch save` saves it.

    DIRECTORY is a failed-* directory, whose content moves back into its output directory, or an output or
    results directory. Check it first: a failed run may have computed from failed reads, and a killed one may
    have left files incomplete. Prints the directory that has the content.
    """
    adoption = adopt_output(directory, dict(map(fetch_manifest_digest, references)))
    if adoption.input_labels:
        print_notice(f"the results are recorded as coming from {', '.join(adoption.input_labels)}")
    if paths := adoption.deleted_paths:
        print_notice(
            f"these paths of the version count as deleted: {format_list(paths, MAX_LISTED_PATH_COUNT)}"
        )
    if adoption.replaced_directory:
        print_notice(f"the earlier content is in {adoption.replaced_directory}, which you may delete")
    click.echo(os.fsencode(adoption.directory))


def fetch_manifest_digest(reference: str) -> tuple[str, str]:
    """Return the version's label and its digest."""
    from pinch.tools.cluster.administration import call_cluster, resolve_version

    name, version_text = parse_reference(reference)
    if not is_immutable_version(version_text):
        raise UsageError(
            f"invalid --with {reference}: write {name}@NUMBER, with the version that the runs have read"
        )
    version = call_cluster(lambda metadata: resolve_version(metadata, reference))
    return version.label, version.manifest_digest
