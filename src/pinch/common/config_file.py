"""Reads configuration files without msgspec, so that `pinch run` can connect before it imports that."""

import codecs
import os
from typing import Any, NamedTuple

from pinch.common.errors import UsageError


class ClientFile(NamedTuple):
    path: str | os.PathLike[str]
    table: dict[str, Any]  # It is not validated.


def read_configuration_file(path: str | os.PathLike[str]) -> str:
    """Return the text of a file that an editor may have saved with a byte order mark, or as UTF-16."""
    with open(path, "rb") as file:
        data = file.read()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return data.decode("utf-16") if is_utf16 else data.removeprefix(codecs.BOM_UTF8).decode()


def read_client_file(path: str | os.PathLike[str] | None = None) -> ClientFile:
    """The default path is $PINCH_CONFIG."""
    import tomllib  # An analysis that reads through an agent needs no file.

    if path is None and not (path := os.environ.get("PINCH_CONFIG")):
        raise UsageError(
            "no cluster is configured: set PINCH_CONFIG to a cluster's client.toml "
            "(`pinch cluster up DIRECTORY` creates one)"
        )
    try:
        return ClientFile(path, tomllib.loads(read_configuration_file(path)))
    except (OSError, ValueError) as error:
        raise create_file_error(path, error) from None


def create_file_error(path: str | os.PathLike[str], cause: Exception) -> UsageError:
    return UsageError(f"cannot read the client configuration {path}: {cause}")
