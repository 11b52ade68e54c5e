"""Who is at the other end of a Unix socket."""

import os
import socket
import struct

from pinch.common.system.procfs import has_single_user_namespace

OVERFLOW_USER_ID = 65534  # A user namespace shows this for every user that it does not map.
CREDENTIALS = struct.Struct("iII")


def get_peer_credentials(connection: socket.socket) -> tuple[int, int, int]:
    """Return the process, user and group IDs."""
    return CREDENTIALS.unpack(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size))


def is_same_user(connection: socket.socket) -> bool:
    """An abstract socket has no file permissions, so both ends must ask."""
    pid, user_id, _ = get_peer_credentials(connection)
    if user_id == os.geteuid() == OVERFLOW_USER_ID and has_single_user_namespace():
        try:
            os.kill(pid, 0)  # Permitted only for the same user.
        except OSError:
            return False
        return pid > 0
    return user_id == os.geteuid()
