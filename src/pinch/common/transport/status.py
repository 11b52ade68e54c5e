"""Errors that only the cluster raises, and the HTTP status of every error."""

from pinch.common.errors import (
    AuthorizationError,
    NotFoundError,
    PinchError,
    ProtocolMismatchError,
    UnavailableError,
    UsageError,
)
from pinch.common.errors import ForbiddenError as ForbiddenError
from pinch.common.transport.protocol_version import parse_mismatch


class ConflictError(PinchError):
    """The cluster's state does not allow the operation."""


class StaleEpochError(UnavailableError):
    """The request's placement epoch is older than the server's."""


class DiskFullError(PinchError):
    """A node's disk is full."""


class DiskFailedError(UnavailableError):
    """A node's disk has failed. The node counts as dead until it has recovered."""


DISK_FAILURE_PREFIX = "disk failure on "  # Starts the message of a DiskFailedError, whose status is 503.


# Subclasses precede their base classes.
ERROR_TYPES: dict[int, type[PinchError]] = {
    404: NotFoundError,
    400: UsageError,
    403: ForbiddenError,
    401: AuthorizationError,
    409: ConflictError,
    421: StaleEpochError,
    503: UnavailableError,
    507: DiskFullError,
}


def get_error_status(error: PinchError) -> int:
    if isinstance(error, ProtocolMismatchError):
        return 401  # Protocol 1 retries a 503, and skips safety checks after a 400 or a 404.
    return next((status for status, type_ in ERROR_TYPES.items() if isinstance(error, type_)), 400)


def create_error(status: int, message: str, address: str = "the node") -> PinchError:
    if mismatch := parse_mismatch(status, message):
        return ProtocolMismatchError(f"{address}: {mismatch}")
    if status == 503 and message.startswith(DISK_FAILURE_PREFIX):
        return DiskFailedError(message)
    return ERROR_TYPES.get(status, UnavailableError if status >= 500 else UsageError)(message)
