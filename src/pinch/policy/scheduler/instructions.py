"""What the scheduler asks its driver to do. Each slot stays reserved until the driver reports back.

A transfer names one extent: adjacent blocks of one chunk, with a slot for each. It may be reported in parts.
"""

import msgspec


class ExtentTransfer(msgspec.Struct, frozen=True, gc=False):
    first_key: int
    slots: list[int]

    @property
    def keys(self) -> range:
        return range(self.first_key, self.first_key + len(self.slots))


class Fetch(ExtentTransfer, frozen=True):
    """Fill `slots` from the network, then call `complete_blocks` or `fail_blocks`."""

    is_demand: bool


class Load(ExtentTransfer, frozen=True):
    """Copy blocks from disk to memory and verify them, then call `complete_load`."""

    disk_slots: list[int]
    is_demand: bool


class Spill(ExtentTransfer, frozen=True):
    """Copy blocks from memory to disk, then call `complete_spill`."""

    disk_slots: list[int]


class Reply(msgspec.Struct, frozen=True, gc=False):
    """Every block of the request is in memory, and stays there until `release_request`."""

    request_id: int


Instruction = Fetch | Load | Spill | Reply
