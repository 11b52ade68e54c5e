"""The environment variables that select a worker's caches and peers."""

import os
import re

from pinch.common.errors import UsageError
from pinch.common.system.machine import read_machine_id
from pinch.model.chunk_request import ACCEPTS_CACHES, ACCEPTS_PEERS
from pinch.policy.routing import tier

MODES = {"all": ACCEPTS_PEERS | ACCEPTS_CACHES, "peers": ACCEPTS_PEERS, "caches": ACCEPTS_CACHES, "off": 0}
DEFAULT_PORTS = "7500-7999"


def read_mode() -> int:
    name = os.environ.get("PINCH_SHARING") or "all"
    if name not in MODES:
        raise UsageError(f"PINCH_SHARING is {name!r}: expected one of {', '.join(MODES)}")
    return MODES[name]


def read_ports() -> range:
    text = os.environ.get("PINCH_PEER_PORTS") or DEFAULT_PORTS
    match = re.fullmatch(r"([0-9]{1,5})(?:-([0-9]{1,5}))?", text)
    if not (match and 0 < int(match[1]) <= int(match[2] or match[1]) < 65536):
        raise UsageError(f"PINCH_PEER_PORTS is {text!r}: expected a port, or a range such as {DEFAULT_PORTS}")
    return range(int(match[1]), int(match[2] or match[1]) + 1)


def read_site() -> str:
    return os.environ.get("PINCH_SITE", "")


def create_tier() -> tier.CacheTier:
    text = os.environ.get("PINCH_PROXY_COUNT") or str(tier.PARTITION_COUNT)
    if not (text.isdecimal() and len(text) < 3):
        raise UsageError(f"PINCH_PROXY_COUNT is {text!r}: expected 0 to 99")
    # Containers share a boot ID, and machines of one image may share a name.
    return tier.CacheTier(os.fsencode(read_machine_id() + os.uname().nodename), int(text))
