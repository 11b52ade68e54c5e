"""What Linux knows about a client's TCP connection."""

import asyncio
import contextlib
import socket
import struct
from typing import NamedTuple

TCP_ESTABLISHED = 1
TCP_INFO = struct.Struct("B119xQQ")  # tcpi_state, tcpi_bytes_acked and tcpi_bytes_received.
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ALL_BITS = 4, 20, 1, 0xFFFFFFFF
DIAG_REQUEST = struct.Struct("=IHH8xBB2xI2s2s16s16s4xII")  # nlmsghdr and inet_diag_req_v2.
DIAG_REPLY = struct.Struct("=4xH74xII")  # nlmsg_type, idiag_uid and idiag_inode.


class ConnectionState(NamedTuple):
    is_open: bool
    acknowledged_bytes: int
    received_bytes: int  # A FIN counts as 1, and an RST as 0.


def get_connection_state(transport: asyncio.Transport | None) -> ConnectionState:
    """The kernel has the client's FIN before the event loop has."""
    with contextlib.suppress(OSError, ValueError):  # The socket is closed.
        if connection := transport and transport.get_extra_info("socket"):
            data = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, TCP_INFO.size)
            state, acknowledged_bytes, received_bytes = TCP_INFO.unpack(data)
            return ConnectionState(state == TCP_ESTABLISHED, acknowledged_bytes, received_bytes)
    return ConnectionState(False, 0, 0)


def reset_connection(transport: asyncio.Transport | None) -> None:
    """Send RST. Some clients take a FIN for the end of the body, whatever its Content-Length."""
    if transport and not transport.is_closing():
        linger = struct.pack("ii", 1, 0)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        transport.abort()


def find_client_uid(transport: asyncio.Transport | None) -> int | None:
    """Return the owner of a local IPv4 client's socket, or None if it is closed or sock_diag(7) is absent."""
    if not transport or not (client := transport.get_extra_info("peername")):
        return None
    server = transport.get_extra_info("sockname")
    request = DIAG_REQUEST.pack(
        *(DIAG_REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, socket.AF_INET, socket.SOL_TCP, ALL_BITS),
        *(port.to_bytes(2) for _, port in (client, server)),
        *(socket.inet_aton(host) for host, _ in (client, server)),
        *(ALL_BITS, ALL_BITS),
    )
    with (
        contextlib.suppress(OSError, struct.error),
        socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink,
    ):
        netlink.send(request)
        reply_type, uid, inode = DIAG_REPLY.unpack_from(netlink.recv(1024, socket.MSG_DONTWAIT))
        return uid if reply_type == SOCK_DIAG_BY_FAMILY and inode else None
    return None
