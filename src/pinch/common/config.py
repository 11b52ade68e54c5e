"""The client configuration: the TOML file that $PINCH_CONFIG names."""

import os
from typing import Annotated

import msgspec

from pinch.common.errors import UsageError


class ClientConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    metadata_addresses: Annotated[list[str], msgspec.Meta(min_length=1)]  # host:port
    token: str
    ca_certificate: str  # PEM


def load_client_config(path: str | os.PathLike[str] | None = None) -> ClientConfig:
    if path is None:
        if not os.environ.get("PINCH_CONFIG"):
            raise UsageError(
                "no cluster is configured: set PINCH_CONFIG to a cluster's client.toml "
                "(`pinch cluster up DIRECTORY` creates one)"
            )
        path = os.environ["PINCH_CONFIG"]
    try:
        with open(path, encoding="utf-8-sig") as file:
            return msgspec.toml.decode(file.read(), type=ClientConfig)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot read the client configuration {path}: {error}") from None
