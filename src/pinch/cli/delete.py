"""`pinch delete`."""

import re

import click

from pinch.common.errors import UsageError
from pinch.model.names import DIGEST_PATTERN, parse_reference
from pinch.tools.cluster.administration import call_cluster, fetch_versions


@click.command()
@click.argument("reference", metavar="NAME@VERSION")
@click.option(
    "--force", is_flag=True, help="Delete although runs are registered on the version. They may then fail."
)
def command(reference: str, force: bool) -> None:
    """Delete a version for good. Its number is never reused. `pinch gc` then frees its chunks."""
    name, version = parse_reference(reference)
    if re.fullmatch(DIGEST_PATTERN, version):
        versions = call_cluster(lambda metadata: fetch_versions(metadata, name))
        labels = [item.label for item in versions if item.manifest_digest == version]
        if len(labels) != 1:
            raise UsageError(f"{' and '.join(labels) or 'no versions'} have that digest: write {name}@NUMBER")
        version = parse_reference(labels[0])[1]
    if not version.isdigit() or len(version) > 18:
        raise UsageError(f"invalid version {reference!r}: expected NAME@NUMBER or NAME@DIGEST")
    path = f"/v1/datasets/{name}/versions/{version}"
    call_cluster(lambda metadata: metadata.send_request("DELETE", path, query={"force": int(force)}))
    click.echo(f"pinch: {name}@{int(version)} is deleted", err=True)
