"""Selects ports for a local cluster."""

import errno
import random
import socket

from pinch.common.errors import UsageError
from pinch.common.transport.listener import resolve_listen_addresses

# Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped node.
PORT_RANGE = range(10000, 32768)


def reserve_port(host: str) -> socket.socket:
    """Return a socket that keeps other reservations off a free port, while a node may listen on it."""
    try:
        family, address = min(resolve_listen_addresses(host.strip("[]"), 0))  # IPv4, if there is one.
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot listen on {host!r}: {error}") from None
    for port in random.SystemRandom().sample(PORT_RANGE, 100):
        reservation = socket.socket(family)
        try:
            reservation.bind((address[0], port, *address[2:]))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            return reservation
        except OSError as error:
            reservation.close()
            if error.errno != errno.EADDRINUSE:
                raise UsageError(f"cannot listen on {host!r}: {error}") from None
    raise UsageError(f"cannot listen on {host!r}: all ports are in use")
