"""`host:port` addresses."""

import ipaddress
import re

from pinch.common.errors import UsageError

HOST_PATTERN = r"[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]"


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (
        re.fullmatch(HOST_PATTERN, host)
        and port.isascii()
        and port.isdigit()
        and len(port) < 6
        and 0 < int(port) < 65536
    ):
        raise UsageError(f"invalid address {address!r}: expected HOST:PORT")
    return host.strip("[]"), int(port)


def parse_new_address(address: str) -> tuple[str, int]:
    """Like `parse_address`, which must accept what is stored, but the host must be well formed."""
    host, port = parse_address(address)
    try:
        if ":" in host or host.replace(".", "").isdecimal():
            ipaddress.ip_address(host)
        else:
            host.encode("idna")
    except ValueError:
        raise UsageError(f"invalid address {address!r}: {host!r} is no IP address or DNS name") from None
    return host, port


def format_address(host: str, port: int) -> str:
    return f"[{host.strip('[]')}]:{port}" if ":" in host else f"{host}:{port}"
