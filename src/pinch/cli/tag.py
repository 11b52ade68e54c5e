"""`pinch tag`."""

import click

from pinch.common.config import load_client_config
from pinch.common.errors import UsageError
from pinch.common.transport.client import decode_message
from pinch.model.messages import TagRequest
from pinch.model.names import parse_reference, validate_tag
from pinch.model.protocol import Version
from pinch.tools.cluster.administration import call_cluster
from pinch.worker.ipc.enclosing_run import pin_reference


@click.command()
@click.argument("reference", metavar="NAME[@VERSION]")
@click.argument("tag", required=False)
@click.option("--force", is_flag=True, help="Move TAG if it names another version.")
@click.option("--delete", is_flag=True, help="Delete the tag in NAME@TAG. The version stays.")
def command(reference: str, tag: str | None, force: bool, delete: bool) -> None:
    """Name a version TAG, so that NAME@TAG refers to it, and print NAME@NUMBER.

    A tagged version cannot be deleted. `pinch versions` lists the tags.
    """
    name, version = parse_reference(reference)
    if delete and version and tag is None:
        path = f"/v1/datasets/{name}/tags/{validate_tag(version)}"
        call_cluster(lambda metadata: metadata.send_request("DELETE", path))
        click.echo(f"pinch: the tag {reference} is deleted", err=True)
    elif tag is not None and not delete:
        path = f"/v1/datasets/{name}/tags/{validate_tag(tag)}"
        config = load_client_config()
        # A tag reads no data, so a run may name any version, such as one that it has published.
        request = TagRequest(version or parse_reference(pin_reference(reference, config))[1], force)
        body = call_cluster(lambda metadata: metadata.send_request("PUT", path, request), config)
        click.echo(decode_message(body, Version).label)
    else:
        raise UsageError("expected `pinch tag NAME[@VERSION] TAG` or `pinch tag --delete NAME@TAG`")
