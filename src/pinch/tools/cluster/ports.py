"""Selects ports for a local cluster."""

import errno
import random
import socket

from pinch.common.errors import UsageError

# Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped node.
PORT_RANGE = range(10000, 32768)


def reserve_port(host: str) -> socket.socket:
    """Return a socket that keeps other reservations off a free port, while a node may listen on it."""
    for port in random.SystemRandom().sample(PORT_RANGE, 100):
        reservation = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        try:
            reservation.bind((host.strip("[]"), port))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            return reservation
        except (OSError, TypeError) as error:
            reservation.close()
            if getattr(error, "errno", None) != errno.EADDRINUSE:
                raise UsageError(f"cannot listen on {host!r}: {error}") from None
    raise UsageError(f"cannot listen on {host!r}: all ports are in use")
