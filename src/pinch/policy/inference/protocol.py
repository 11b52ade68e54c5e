"""Frames between the agent and the inference process: two lengths, a JSON array, and a binary payload.

The process sends, and the agent answers:

    ["root"]                             the manifest's root reference
    ["page", chunk]                      null, with the manifest page as the payload if it is available
    ["pages", chunks]                    no answer; starts to load them
    ["read", path, offset, length]       whether the range is available, with its bytes as the payload
    ["size", path]                       a size or null
    ["prefetch", extents]                no answer
    ["forecast", *fields of Forecast]    no answer
    ["settings"]                         the arguments of RunProcesses or null, and the process's memory limit
    ["access", is_readable]              no answer; whether the analysis's memory could be opened

On a second socket, the process sends one byte when it is ready for reads, and the agent answers once there
are any: [the seconds that a miss costs, a list of Read, the arguments of RunProcesses.add_misses].

This module is imported by the agent, so it must not import NumPy.
"""

import struct
from typing import NamedTuple

from pinch.policy.inference.source import BLOCK_BYTES, Extent

REQUEST_DESCRIPTOR, READS_DESCRIPTOR, OWNER_DESCRIPTOR = 0, 3, 4
PATH_ENCODING = "latin-1"
FRAME_HEADER = struct.Struct("<II")
MAX_MESSAGE_BYTES = 1 << 20
MAX_READ_BYTES = 8 * BLOCK_BYTES
MAX_FORECAST_EXTENTS = 1024
NO_STREAM = -1  # That of a forecast whose reader has not begun.

HDF5_SUFFIXES = (".h5", ".hdf5", ".hdf", ".he5", ".nwb", ".mat", ".nc", ".h5ad", ".nix", ".snirf", ".ims")
TEXT_SUFFIXES = (".tsv", ".csv", ".txt")


class Forecast(NamedTuple):
    forecast_id: int  # If it is that of an earlier forecast, the extents continue that one's.
    replaced_ids: list[int]
    extents: list[Extent]  # In order of use.
    confident_count: int  # The extents that are worth fetching before any is confirmed.
    reorder_count: int  # How far reads may differ from the order of the extents.
    is_continuation: bool  # It selects the same rows as the forecast that it replaces.
    source: str = "lookahead"  # Or "shift.chunks" for the order of earlier chunks.
    used_share: float = 1  # Of the extents' blocks. The rest is a margin around uncertain positions.
    is_ordered: bool = True  # Otherwise any of the extents may be read next.
    stream: int | None = None  # If set, other threads read its blocks only by chance.
