"""Tells the errors of fsspec's backends that a retry cannot cure from the others."""

import ftplib
from http import HTTPStatus

import aiohttp

PERMANENT_TYPES = (
    FileNotFoundError,
    IsADirectoryError,
    NotADirectoryError,
    PermissionError,
    ImportError,
    NotImplementedError,
    ValueError,
    TypeError,
)
TRANSIENT_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)


def find_cause(error: BaseException) -> BaseException:
    """HTTPFileSystem, which an archive may be read through, wraps errors in FileNotFoundError."""
    return error.__cause__ if isinstance(error.__cause__, aiohttp.ClientError | TimeoutError) else error


def is_permanent(error: BaseException) -> bool:
    if isinstance(error, aiohttp.ClientResponseError):
        return _is_status_permanent(error.status)
    if isinstance(error, ftplib.error_perm):  # A busy server may refuse a login with 530.
        return not str(error).startswith("530")
    # s3fs raises an OSError from botocore's ClientError. S3 sends RequestTimeout with status 400.
    if isinstance(response := getattr(error.__cause__, "response", None), dict) and "Error" in response:
        status = response.get("ResponseMetadata", {}).get("HTTPStatusCode", HTTPStatus.INTERNAL_SERVER_ERROR)
        return _is_status_permanent(status) and not isinstance(error, TimeoutError)
    return isinstance(error, PERMANENT_TYPES) or "Credentials" in type(error).__name__


def _is_status_permanent(status: int) -> bool:
    return status < HTTPStatus.INTERNAL_SERVER_ERROR and status not in TRANSIENT_STATUSES
