"""Writes a Prometheus configuration for a cluster."""

import os
from importlib.resources import files
from pathlib import Path

import msgspec

from pinch.common.system.files import write_private_file
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.tls import requires_tls
from pinch.model.messages import TokenRequest
from pinch.tools.cluster.administration import create_token, fetch_status


async def write_prometheus_files(metadata: MetadataClient, ca_certificate: str, directory: Path) -> int:
    """Replace targets.json, create the other files if they are missing, and return the number of targets."""
    status = await fetch_status(metadata)
    targets = [
        *(_create_target(item.name, item.address, "metadata") for item in status.metadata_replicas),
        *(_create_target(item.name, item.address, "storage") for item in status.storage_nodes),
        *(
            _create_target(item.name, item.address, "cache")
            for item in status.cache_nodes
            if not item.fingerprint
        ),
    ]
    directory.mkdir(parents=True, exist_ok=True)
    templates = files(__package__) / "templates"
    contents = {name: (templates / name).read_text() for name in ("prometheus.yml", "alerts.yml")}
    contents["ca.pem"] = ca_certificate
    missing_names = [name for name in (*contents, "token", "targets.json") if not (directory / name).exists()]
    for name in contents.keys() & missing_names:
        (directory / name).write_text(contents[name])
    if "token" in missing_names:
        token = await create_token(metadata, TokenRequest("metrics", None, "prometheus", None))
        write_private_file(directory / "token", token.encode())
    (directory / "targets.json").write_bytes(msgspec.json.format(msgspec.json.encode(targets)))
    if os.geteuid() == 0:  # Prometheus runs as the directory's owner, and only the owner can read the token.
        owner = directory.stat()
        for name in missing_names:
            os.chown(directory / name, owner.st_uid, owner.st_gid, follow_symlinks=False)
    return len(targets)


def _create_target(name: str, address: str, role: str) -> dict[str, object]:
    scheme = "https" if requires_tls(parse_address(address)[0]) else "http"
    return {"targets": [address], "labels": {"node": name, "role": role, "__scheme__": scheme}}
