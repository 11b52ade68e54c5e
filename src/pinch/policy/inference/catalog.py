"""The recently read files, each with its decoder."""

import functools
import math
from collections import OrderedDict
from collections.abc import Iterator

from pinch.policy.inference.columns import Column
from pinch.policy.inference.formats.base import Decoder
from pinch.policy.inference.formats.npy import NpyDecoder
from pinch.policy.inference.formats.text import TextDecoder
from pinch.policy.inference.formats.zarr import METADATA_NAMES, ZarrDecoder, iterate_array_paths, join_path
from pinch.policy.inference.protocol import HDF5_SUFFIXES, TEXT_SUFFIXES
from pinch.policy.inference.source import Read, Source
from pinch.policy.inference.targets import MIN_TARGET_BYTES, Location

MAX_DECODER_COUNT = 48
MAX_LARGE_DECODER_COUNT = 4  # Of each kind that holds content in memory.
THRASHING_READ_COUNT = 256
MAX_PENDING_FILE_COUNT = 12
MAX_TABLE_COUNT = 24
MAX_TABLE_WIDTH = 32
LARGE_TEXT_BYTES = 64 << 10
MAX_LARGE_TEXT_COUNT = 1  # Between two searches. More are a loop's data, and each takes 0.1 s to parse.


def is_text(path: str) -> bool:
    return path.lower().endswith(TEXT_SUFFIXES)


class Catalog:
    def __init__(self, source: Source) -> None:
        self._source = source
        self._decoders: OrderedDict[str, Decoder] = OrderedDict()
        self._pending_sizes: dict[str, int] = {}  # Of files that are decoded only if an index is sought.
        self._read_count = 0
        self._eviction_counts: dict[str, int] = {}  # The read count at each large decoder's eviction.
        self._large_kinds: dict[str, type[Decoder]] = {}
        self._find_metadata_name = functools.lru_cache(256)(self._look_up_metadata_name)

    def has_decoder(self, path: str) -> bool:
        return path in self._decoders

    def locate_reads(self, path: str, reads: list[Read]) -> Iterator[tuple[Read, Location]]:
        """See consecutive reads of one file or Zarr array, and yield what they touch in targets."""
        self._read_count += len(reads)
        size = reads[0].file_size if path == reads[0].path else None
        if size is not None and (size < MIN_TARGET_BYTES or is_text(path)):
            if path.lower().endswith((".npy", *TEXT_SUFFIXES, *HDF5_SUFFIXES)):
                self._pending_sizes.pop(path, None)
                self._pending_sizes = dict(
                    [*self._pending_sizes.items(), (path, size)][-MAX_PENDING_FILE_COUNT:]
                )
        elif decoder := self.get_decoder(path, size):
            for read in reads:
                decoder.note_read(read)
            for read in reads:
                yield from ((read, location) for location in decoder.locate(read))

    def get_owner_path(self, path: str) -> str:
        """Return the Zarr array of which `path` is a chunk, or else `path`."""
        return next((array for array in iterate_array_paths(path) if self._find_metadata_name(array)), path)

    def get_decoder(self, path: str, size: int | None = None) -> Decoder | None:
        """`path` is a file or a Zarr array."""
        if path not in self._decoders:
            decoder = self._create_decoder(path, self._source.get_size(path) if size is None else size)
            if decoder is None:
                return None
            self._decoders[path] = decoder
            self._evict_decoders(type(decoder))
        self._decoders.move_to_end(path)
        return self._decoders[path]

    def list_columns(self) -> list[Column]:
        """Return the columns grouped by row count, most recently read first."""
        pending_sizes, self._pending_sizes = self._pending_sizes, {}
        large_paths = [
            path for path, size in pending_sizes.items() if is_text(path) and size > LARGE_TEXT_BYTES
        ]
        for path, size in pending_sizes.items():
            is_data = len(large_paths) > MAX_LARGE_TEXT_COUNT and path in large_paths
            if not is_data and (pending_decoder := self.get_decoder(path, size)):
                pending_decoder.note_read(Read(path, size, 0, size, 0, None))
        tables: dict[int, list[Column]] = {}
        for decoder in reversed(self._decoders.values()):
            for column in decoder.get_columns():
                table = tables.setdefault(column.row_count, [])
                if len(table) < MAX_TABLE_WIDTH:
                    table.append(column)
        return [column for table in list(tables.values())[:MAX_TABLE_COUNT] for column in table]

    def _look_up_metadata_name(self, path: str) -> str | None:
        return next((name for name in METADATA_NAMES if self._source.get_size(join_path(path, name))), None)

    def _create_decoder(self, path: str, size: int | None) -> Decoder | None:
        decoder: Decoder
        name = path.lower()
        try:
            if size is None:
                metadata_name = self._find_metadata_name(path)
                return ZarrDecoder(self._source, path, metadata_name) if metadata_name else None
            if name.endswith(".npy"):
                return NpyDecoder(self._source, path, size)
            # Reads that alternate between more files than have decoders would parse a file each time.
            is_thrashing = (
                self._read_count < self._eviction_counts.pop(path, -math.inf) + THRASHING_READ_COUNT
            )
            if name.endswith(HDF5_SUFFIXES) and not is_thrashing:
                from pinch.policy.inference.formats.hdf5 import Hdf5Decoder

                decoder = Hdf5Decoder(self._source, path, size)
                self._large_kinds[path] = Hdf5Decoder
                return decoder
            if is_text(path):
                decoder = TextDecoder(self._source, path, size)
                if size > LARGE_TEXT_BYTES:
                    self._large_kinds[path] = TextDecoder
                return decoder
        except Exception:  # Decoders raise anything on malformed content, which is then only bytes.
            pass
        return Decoder(path, size or 0)

    def _evict_decoders(self, kind: type[Decoder]) -> None:
        same_kind = [path for path in self._decoders if self._large_kinds.get(path) is kind]
        surplus = same_kind[:-MAX_LARGE_DECODER_COUNT]
        if len(self._decoders) > MAX_DECODER_COUNT and not surplus:
            # An index is read once, before the many files that it may explain.
            older = list(self._decoders)[: MAX_DECODER_COUNT // 2]
            surplus = [min(older, key=lambda path: type(self._decoders[path]) is not Decoder)]
        for path in surplus:
            if self._large_kinds.pop(path, None):
                self._eviction_counts = dict(
                    [*self._eviction_counts.items(), (path, self._read_count)][-MAX_DECODER_COUNT:]
                )
            self._decoders.pop(path).close()
