"""Chooses the ID under which a publish registers."""

import contextlib
import errno
import itertools
import socket
import uuid
from collections.abc import Iterator


@contextlib.contextmanager
def reserve_publish_id(command_id: uuid.UUID, scope: str) -> Iterator[str]:
    """Yield command_id, unless a running publish of this machine has it in `scope`.

    A rerun thus takes over the registration of a killed attempt, but never ends that of a living one. The
    reservation is an abstract socket, which all users share and which ends with its process.
    """
    for index in itertools.count():
        publish_id = uuid.uuid5(command_id, str(index)) if index else command_id
        with contextlib.ExitStack() as stack:
            try:
                reservation = stack.enter_context(socket.socket(socket.AF_UNIX))
                reservation.bind(f"\0pinch-publish-{uuid.uuid5(publish_id, scope).hex}")
            except OSError as error:  # A sandbox may forbid the socket. Sharing an ID costs only an upload.
                if error.errno == errno.EADDRINUSE:
                    continue
            yield publish_id.hex
            return
