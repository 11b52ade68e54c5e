"""Writes a Prometheus configuration for a cluster."""

import os
import tempfile
from importlib.resources import files
from pathlib import Path

import msgspec

from pinch.common.errors import UnavailableError
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.tls import requires_tls
from pinch.model.messages import TokenRequest
from pinch.server.metadata.restores import NO_PLACEMENT_MESSAGE
from pinch.tools.cluster.administration import create_token, fetch_status

PUBLIC_FILE_MODE = 0o644
PRIVATE_FILE_MODE = 0o600


async def write_prometheus_files(metadata: MetadataClient, ca_certificate: str, directory: Path) -> int:
    """Rewrite targets.json, create the other files if they are missing, and return the number of targets."""
    status = await fetch_status(metadata)
    path = directory / "targets.json"
    if not status.storage_nodes and path.exists() and b'"role": "storage"' in path.read_bytes():
        raise UnavailableError(
            f"{path} lists storage nodes and was not changed, since {NO_PLACEMENT_MESSAGE}"
        )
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
    for name, content in {**contents, "ca.pem": ca_certificate}.items():
        if not (directory / name).exists():
            _install_file(directory / name, content.encode(), PUBLIC_FILE_MODE)
    if not (directory / "token").exists():
        token = await create_token(metadata, TokenRequest("metrics", None, "prometheus", None))
        _install_file(directory / "token", token.encode(), PRIVATE_FILE_MODE)
    encoded_targets = msgspec.json.format(msgspec.json.encode(targets))
    if path.exists():  # A link or a bind mount refers to the inode, so that must stay.
        path.write_bytes(encoded_targets)
    else:
        _install_file(path.resolve(), encoded_targets, PUBLIC_FILE_MODE)
    return len(targets)


def _install_file(path: Path, content: bytes, mode: int) -> None:
    """Replace `path` atomically. Root gives it to the directory's owner, as which Prometheus runs."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fchmod(descriptor, mode)
            if os.geteuid() == 0:
                owner = path.parent.stat()
                os.fchown(descriptor, owner.st_uid, owner.st_gid)
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)


def _create_target(name: str, address: str, role: str) -> dict[str, object]:
    scheme = "https" if requires_tls(parse_address(address)[0]) else "http"
    return {"targets": [address], "labels": {"node": name, "role": role, "__scheme__": scheme}}
