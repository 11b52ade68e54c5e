"""`pinch versions`."""

import time

import click

from pinch.cli._output import print_json, print_table
from pinch.common.errors import UnavailableError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.model.names import format_size
from pinch.model.protocol import Provenance, Version
from pinch.server.metadata.restores import NO_PLACEMENT_MESSAGE
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import (
    call_cluster,
    fetch_datasets,
    fetch_versions,
    parse_dataset_name,
)
from pinch.worker.reports.formatting import escape_unprintable


async def fetch_tagged_versions(
    metadata: MetadataClient, name: str | None
) -> list[tuple[Version, list[str]]]:
    if name is None:
        versions = [version for versions in (await fetch_datasets(metadata)).values() for version in versions]
        if not versions and not (await fetch_placement(metadata)).members:
            raise UnavailableError(NO_PLACEMENT_MESSAGE)
    else:
        versions = await fetch_versions(metadata, parse_dataset_name(name))
    tags = decode_message(await metadata.send_request("GET", "/v1/tags"), dict[str, dict[str, int]])
    return [
        (
            version,
            sorted(
                tag for tag, number in tags.get(version.dataset_name, {}).items() if number == version.number
            ),
        )
        for version in versions
    ]


def describe_provenance(provenance: Provenance) -> dict[str, object]:
    inputs = [{"version": label, "manifest_digest": digest} for label, digest in provenance.inputs.items()]
    return {"inputs": inputs, "command": provenance.command}


@click.command()
@click.argument("name", required=False)
@click.option("--json", "as_json", is_flag=True, help="Print a JSON array.")
def command(name: str | None, as_json: bool) -> None:
    """List the versions of the dataset NAME, or of every dataset that the token grants."""
    versions = call_cluster(lambda metadata: fetch_tagged_versions(metadata, name))
    if as_json:
        print_json(
            [
                {
                    "version": version.label,
                    "published_at": version.published_at,
                    "size": version.size,
                    "file_count": version.file_count,
                    "manifest_digest": version.manifest_digest,
                    "tags": tags,
                    "author": version.author,
                    "message": version.message,
                    "base": version.base_number and f"{version.dataset_name}@{version.base_number}",
                    "provenance": version.provenance and describe_provenance(version.provenance),
                }
                for version, tags in versions
            ]
        )
        return
    print_table(
        ("VERSION", "PUBLISHED", "SIZE", "FILES", "MANIFEST DIGEST", "AUTHOR", "TAGS", "MESSAGE"),
        (
            (
                version.label,
                time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(version.published_at)),
                format_size(version.size),
                version.file_count,
                version.manifest_digest,
                version.author or "-",
                ",".join(tags) or "-" * bool(version.message),
                escape_unprintable(version.message.partition("\n")[0]),
            )
            for version, tags in versions
        ),
    )
