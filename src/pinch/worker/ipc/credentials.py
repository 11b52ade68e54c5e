"""Who is at the other end of a Unix socket."""

import os
import socket
import struct

CREDENTIALS = struct.Struct("iII")


def get_peer_credentials(connection: socket.socket) -> tuple[int, int, int]:
    """Return the process, user and group IDs."""
    return CREDENTIALS.unpack(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size))


def is_same_user(connection: socket.socket) -> bool:
    """An abstract socket has no file permissions, so both ends must ask."""
    return get_peer_credentials(connection)[1] == os.geteuid()
