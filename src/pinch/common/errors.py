"""Exceptions, each with the exit status that the command line gives it."""

import os

REVOKED_TOKEN_MESSAGE = "the token has been revoked"  # Workers recognize it in a node's response.


class PinchError(Exception):
    """Base class. It is neither an OSError nor a KeyError, which libraries turn into fill values."""

    exit_status = 1


class UsageError(PinchError):
    """An argument or the configuration is invalid."""

    exit_status = 2


class NotFoundError(UsageError):
    """The dataset, version or path does not exist."""


class ReadRefusedError(UsageError):
    """The run may not read this version, or not from this process. That fails the run, like a failed open."""


class AuthorizationError(PinchError):
    """The token is invalid or does not grant the operation."""

    exit_status = os.EX_NOPERM


class ForbiddenError(AuthorizationError):
    """The token is valid but does not grant the operation."""


class FormatError(PinchError):
    """Stored or received bytes are malformed, or have an unsupported format version."""


class UnavailableError(PinchError):
    """The cluster or the agent did not answer."""

    exit_status = os.EX_UNAVAILABLE


class ProtocolMismatchError(UnavailableError):
    """A node uses another protocol, and has not executed the request. Other nodes treat it as down."""


class ChunkUnavailableError(UnavailableError):
    """A chunk that the run needs could not be fetched and verified. The run has failed."""


class ReadaheadDeclinedError(PinchError):
    """Data that no process has asked for yet is unavailable, or beyond --max-fetch. The run goes on."""


class AdmissionError(PinchError):
    """The run was refused before the analysis started."""

    exit_status = os.EX_TEMPFAIL
