"""Chooses the ID under which a publish registers, and finds those of its command's killed attempts."""

import contextlib
import errno
import itertools
import socket
import uuid
from collections.abc import Callable, Collection, Iterator

MAX_OVERLAP_COUNT = 1024  # As many publishes as a dataset's record holds.


class PublishIds:
    """The sequence of IDs that overlapping publishes of one command take on this machine, within `scope`.

    A running publish reserves its ID with an abstract socket, which all users share and which ends with its
    process. A rerun thus takes over or ends the registration of a killed attempt, but never of a living one.
    """

    def __init__(self, command_id: uuid.UUID, scope: str) -> None:
        self._command_id = command_id
        self._scope = scope

    @contextlib.contextmanager
    def reserve_id(self, has_commit_attempts: Callable[[str], bool]) -> Iterator[str]:
        """Yield the first free ID, but prefer one whose publish may have committed without knowing it."""
        preferred_ids = filter(has_commit_attempts, itertools.islice(self._iterate_ids(), MAX_OVERLAP_COUNT))
        for publish_id in itertools.chain(preferred_ids, self._iterate_ids()):
            with contextlib.ExitStack() as stack:
                # A sandbox may forbid the socket. Sharing an ID costs only an upload.
                if self._bind_socket(publish_id, stack) != errno.EADDRINUSE:
                    yield publish_id
                    return

    @contextlib.contextmanager
    def reserve_abandoned_ids(self, registered_ids: Collection[str]) -> Iterator[list[str]]:
        """Yield those of registered_ids that are in the sequence and that no running publish has."""
        with contextlib.ExitStack() as stack:
            yield [
                publish_id
                for publish_id in itertools.islice(self._iterate_ids(), MAX_OVERLAP_COUNT)
                if publish_id in registered_ids and self._bind_socket(publish_id, stack) == 0
            ]

    def _iterate_ids(self) -> Iterator[str]:
        yield self._command_id.hex
        for index in itertools.count(1):
            yield uuid.uuid5(self._command_id, str(index)).hex

    def _bind_socket(self, publish_id: str, stack: contextlib.ExitStack) -> int | None:
        """Return 0 if publish_id is reserved until `stack` closes, and otherwise the error number."""
        try:
            reservation = stack.enter_context(socket.socket(socket.AF_UNIX))
            reservation.bind(f"\0pinch-publish-{uuid.uuid5(uuid.UUID(publish_id), self._scope).hex}")
        except OSError as error:
            return error.errno
        return 0
