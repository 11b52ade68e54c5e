"""The client configuration: the TOML file that $PINCH_CONFIG names."""

import os
from typing import Annotated

import msgspec

from pinch.common.config_file import ClientFile, create_file_error, read_client_file
from pinch.common.errors import UsageError


class ClientConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    metadata_addresses: Annotated[list[str], msgspec.Meta(min_length=1)]  # host:port
    token: str
    ca_certificate: str  # PEM


def is_switch_on(variable: str) -> bool:
    """Read an environment variable that is `on`, the default, or `off`."""
    value = os.environ.get(variable) or "on"
    if value not in ("on", "off"):
        raise UsageError(f"{variable} is {value!r}: expected on or off")
    return value == "on"


def load_client_config(path: str | os.PathLike[str] | None = None) -> ClientConfig:
    return convert_client_file(read_client_file(path))


def convert_client_file(file: ClientFile) -> ClientConfig:
    try:
        return msgspec.convert(file.table, ClientConfig)
    except ValueError as error:
        raise create_file_error(file.path, error) from None
