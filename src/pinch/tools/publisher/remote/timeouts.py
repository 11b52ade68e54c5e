"""The options with which an fsspec backend gives up on a stalled request, so that the import retries it."""

import importlib.metadata
import inspect
import re
from typing import Any

import aiohttp
import fsspec
from fsspec.config import apply_config

MIN_S3FS_VERSION = (2024, 12)  # As in pyproject.toml.


def _check_s3fs_version() -> None:
    """Without the bound, an installer may select s3fs 0.4.2 to satisfy the newest boto3."""
    fsspec.get_filesystem_class("s3")  # It names the remedy if s3fs is absent.
    version = importlib.metadata.version("s3fs")
    if tuple(map(int, re.findall(r"\d+", version))) < MIN_S3FS_VERSION:
        raise ImportError(f"s3fs {version} is too old: run `pip install --upgrade 'pinchfs[s3]'`")


def create_timeout_options(protocol: str, stall_seconds: float) -> dict[str, Any]:
    """Return arguments for the file system of `protocol`. The user's own configuration takes precedence."""
    defaults: dict[str, Any]
    if protocol in ("http", "https"):
        timeout = aiohttp.ClientTimeout(sock_connect=stall_seconds, sock_read=stall_seconds)
        key, defaults = "client_kwargs", {"timeout": timeout, "trust_env": True}
    elif protocol in ("s3", "s3a"):
        _check_s3fs_version()
        key, defaults = "config_kwargs", {"connect_timeout": stall_seconds, "read_timeout": stall_seconds}
        defaults["retries"] = {"total_max_attempts": 1}
    else:
        return {"timeout": stall_seconds} if protocol == "ftp" else {}
    file_system_type = fsspec.get_filesystem_class(protocol)
    options: dict[str, Any] = {key: defaults | (apply_config(file_system_type, {}).get(key) or {})}
    # Its own retries log whole URLs, with their signatures. Earlier releases of fsspec lack the parameter.
    if key == "client_kwargs" and "retries" in inspect.signature(file_system_type.__init__).parameters:
        options["retries"] = 0
    return options
