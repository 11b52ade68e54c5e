"""The environment variables that select a worker's caches."""

import os

from pinch.common.errors import UsageError
from pinch.common.system.machine import read_machine_id
from pinch.policy.routing import tier


def read_site() -> str:
    return os.environ.get("PINCH_SITE", "")


def create_tier() -> tier.CacheTier:
    text = os.environ.get("PINCH_PROXY_COUNT") or str(tier.PARTITION_COUNT)
    if not (text.isdecimal() and len(text) < 3):
        raise UsageError(f"PINCH_PROXY_COUNT is {text!r}: expected 0 to 99")
    # Containers share a boot ID, and machines of one image may share a name.
    return tier.CacheTier(os.fsencode(read_machine_id() + os.uname().nodename), int(text))
