"""What the scheduler asks its driver to do. Each slot stays reserved until the driver reports back.

A transfer names one extent: adjacent blocks of one chunk, with a slot for each. It may be reported in parts.
"""

from typing import NamedTuple


def get_extent_keys(instruction: "Fetch | Load | Spill") -> range:
    return range(instruction.first_key, instruction.first_key + len(instruction.slots))


class Fetch(NamedTuple):
    """Fill `slots` from the network, then call `complete_blocks` or `fail_blocks`."""

    first_key: int
    slots: list[int]
    is_demand: bool

    @property
    def keys(self) -> range:
        return get_extent_keys(self)


class Load(NamedTuple):
    """Copy blocks from disk to memory and verify them, then call `complete_load`."""

    first_key: int
    slots: list[int]
    disk_slots: list[int]
    is_demand: bool

    @property
    def keys(self) -> range:
        return get_extent_keys(self)


class Spill(NamedTuple):
    """Copy blocks from memory to disk, then call `complete_spill`."""

    first_key: int
    slots: list[int]
    disk_slots: list[int]

    @property
    def keys(self) -> range:
        return get_extent_keys(self)


class Reply(NamedTuple):
    """Every block of the request is in memory, and stays there until `release_request`."""

    request_id: int


Instruction = Fetch | Load | Spill | Reply
