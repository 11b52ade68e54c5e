"""The client configuration: the TOML file that $PINCH_CONFIG names."""

import os
from pathlib import Path

import msgspec

from pinch.errors import UsageError


class ClientConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    metadata_addresses: list[str]  # host:port
    token: str
    ca_certificate: str  # PEM


def load_client_config(path: Path | None = None) -> ClientConfig:
    if path is None:
        if not os.environ.get("PINCH_CONFIG"):
            raise UsageError(
                "no cluster is configured: set PINCH_CONFIG to a cluster's client.toml "
                "(`pinch cluster up DIRECTORY` creates one)"
            )
        path = Path(os.environ["PINCH_CONFIG"])
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=ClientConfig)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot read the client configuration {path}: {error}") from None
