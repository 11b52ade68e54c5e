"""What Linux knows about a client's TCP connection."""

import asyncio
import contextlib
import math
import socket
import struct
from typing import NamedTuple

TCP_ESTABLISHED = 1
# tcpi_state, last_data_sent, last_data_recv, last_ack_recv, bytes_acked, bytes_received and notsent_bytes.
TCP_INFO = struct.Struct("B43xI4xII60xQQ8xI")
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ALL_BITS = 4, 20, 1, 0xFFFFFFFF
DIAG_REQUEST = struct.Struct("=IHH8xBB2xI2s2s16s16s4xII")  # nlmsghdr and inet_diag_req_v2.
DIAG_REPLY = struct.Struct("=4xH66xI4xII")  # nlmsg_type, idiag_rqueue, idiag_uid and idiag_inode.


class ConnectionState(NamedTuple):
    is_open: bool
    acknowledged_bytes: int
    received_bytes: int  # A FIN counts as 1, and an RST as 0.
    unsent_bytes: int
    idle_seconds: float  # From the last data that was sent to the client's last packet, such as its FIN.
    silent_seconds: float  # Since that packet.
    request_seconds: float  # Since the last data from the client.


class ClientSocket(NamedTuple):
    uid: int
    unread_bytes: int


def get_connection_state(transport: asyncio.Transport | None) -> ConnectionState:
    """The kernel has the client's FIN before the event loop has."""
    with contextlib.suppress(OSError, ValueError):  # The socket is closed.
        if connection := transport and transport.get_extra_info("socket"):
            data = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, TCP_INFO.size)
            state, *fields = TCP_INFO.unpack(data)
            sent_seconds, request_seconds, silent_seconds = (value / 1000 for value in fields[:3])
            times = sent_seconds - silent_seconds, silent_seconds, request_seconds
            return ConnectionState._make((state == TCP_ESTABLISHED, *fields[3:], *times))
    return ConnectionState(False, 0, 0, 0, 0, 0, math.inf)


def reset_connection(transport: asyncio.Transport | None) -> None:
    """Send RST. Some clients take a FIN for the end of the body, whatever its Content-Length."""
    if transport and not transport.is_closing():
        linger = struct.pack("ii", 1, 0)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        transport.abort()


def find_client_socket(transport: asyncio.Transport | None) -> ClientSocket | None:
    """Return None if it is closed or on another machine, or if sock_diag(7) is absent."""
    if not transport or not (client := transport.get_extra_info("peername")):
        return None
    server = transport.get_extra_info("sockname")
    family = socket.AF_INET6 if ":" in client[0] else socket.AF_INET
    request = DIAG_REQUEST.pack(
        *(DIAG_REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, family, socket.SOL_TCP, ALL_BITS),
        *(address[1].to_bytes(2) for address in (client, server)),
        *(socket.inet_pton(family, address[0].partition("%")[0]) for address in (client, server)),
        *(ALL_BITS, ALL_BITS),
    )
    with (
        contextlib.suppress(OSError, struct.error),
        socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink,
    ):
        netlink.send(request)
        reply_type, unread_bytes, uid, inode = DIAG_REPLY.unpack_from(netlink.recv(1024, socket.MSG_DONTWAIT))
        return ClientSocket(uid, unread_bytes) if reply_type == SOCK_DIAG_BY_FAMILY and inode else None
    return None


def find_client_uid(transport: asyncio.Transport | None) -> int | None:
    client = find_client_socket(transport)
    return client.uid if client else None
