"""The client configuration: the TOML file that $PINCH_CONFIG names."""

import codecs
import os
from typing import Annotated

import msgspec

from pinch.common.errors import UsageError


class ClientConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    metadata_addresses: Annotated[list[str], msgspec.Meta(min_length=1)]  # host:port
    token: str
    ca_certificate: str  # PEM


def read_configuration_file(path: str | os.PathLike[str]) -> str:
    """Return the text of a file that an editor may have saved with a byte order mark, or as UTF-16."""
    with open(path, "rb") as file:
        data = file.read()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return data.decode("utf-16") if is_utf16 else data.removeprefix(codecs.BOM_UTF8).decode()


def is_switch_on(variable: str) -> bool:
    """Read an environment variable that is `on`, the default, or `off`."""
    value = os.environ.get(variable) or "on"
    if value not in ("on", "off"):
        raise UsageError(f"{variable} is {value!r}: expected on or off")
    return value == "on"


def load_client_config(path: str | os.PathLike[str] | None = None) -> ClientConfig:
    if path is None:
        if not os.environ.get("PINCH_CONFIG"):
            raise UsageError(
                "no cluster is configured: set PINCH_CONFIG to a cluster's client.toml "
                "(`pinch cluster up DIRECTORY` creates one)"
            )
        path = os.environ["PINCH_CONFIG"]
    try:
        return msgspec.toml.decode(read_configuration_file(path), type=ClientConfig)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot read the client configuration {path}: {error}") from None
