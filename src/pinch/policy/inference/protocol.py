"""Frames between the agent and the inference process: two lengths, a JSON array, and a binary payload.

The process sends, and the agent answers:

    ["wait"]                             a list of Read, once there are any
    ["read", path, offset, length]       whether the range is available, with its bytes as the payload
    ["size", path]                       a size or null
    ["sibling", path]                    a path or null
    ["prefetch", extents]                no answer
    ["forecast", *fields of Forecast]    no answer

This module is imported by the agent, so it must not import NumPy.
"""

import struct
from typing import NamedTuple

from pinch.policy.inference.source import BLOCK_BYTES, Extent

PATH_ENCODING = "latin-1"
FRAME_HEADER = struct.Struct("<II")
MAX_MESSAGE_BYTES = 1 << 20
MAX_READ_BYTES = 8 * BLOCK_BYTES
MAX_FORECAST_EXTENTS = 1024

HDF5_SUFFIXES = (".h5", ".hdf5", ".hdf", ".he5", ".nwb", ".mat", ".nc", ".h5ad", ".nix", ".snirf", ".ims")
TEXT_SUFFIXES = (".tsv", ".csv", ".txt")
ZARR_SUFFIXES = ("zarr.json", ".zarray", ".zmetadata")
INDEX_SUFFIXES = (".npy", *ZARR_SUFFIXES, *TEXT_SUFFIXES, *HDF5_SUFFIXES)


class Forecast(NamedTuple):
    forecast_id: int
    replaced_ids: list[int]
    extents: list[Extent]  # In order of use.
    confident_count: int  # The extents that are worth fetching before any is confirmed.
    reorder_count: int  # How far reads may differ from the order of the extents.
    is_continuation: bool  # It selects the same rows as the forecast that it replaces.
    is_shift: bool = False  # It comes from the order of earlier chunks, and not from an index.
