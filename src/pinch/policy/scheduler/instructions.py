"""What the scheduler asks its driver to do. Each slot stays reserved until the driver reports back."""

from typing import NamedTuple


class Fetch(NamedTuple):
    """Fill `slots` with adjacent blocks of one chunk, then call `complete_block` or `fail_block` for each."""

    first_key: int
    slots: list[int]
    is_demand: bool


class Load(NamedTuple):
    """Copy a block from disk to memory and verify it, then call `complete_load`."""

    key: int
    slot: int
    disk_slot: int


class Spill(NamedTuple):
    """Copy a block from memory to disk, then call `complete_spill`."""

    key: int
    slot: int
    disk_slot: int


class Reply(NamedTuple):
    """Every block of the request is in memory, and stays there until `release_request`."""

    request_id: int


Instruction = Fetch | Load | Spill | Reply
