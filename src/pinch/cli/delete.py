"""`pinch delete`."""

import click

from pinch.common.errors import UsageError
from pinch.model.names import parse_reference
from pinch.tools.cluster.administration import call_cluster


@click.command()
@click.argument("reference", metavar="NAME@VERSION")
@click.option(
    "--force", is_flag=True, help="Delete although runs are registered on the version. They may then fail."
)
def command(reference: str, force: bool) -> None:
    """Delete a version for good. Its number is never reused. `pinch gc` then frees its chunks."""
    name, version = parse_reference(reference)
    if not version.isdigit() or len(version) > 18:
        raise UsageError(f"invalid version {reference!r}: expected NAME@NUMBER")
    path = f"/v1/datasets/{name}/versions/{version}"
    call_cluster(lambda metadata: metadata.send_request("DELETE", path, query={"force": int(force)}))
    click.echo(f"pinch: {name}@{int(version)} is deleted", err=True)
