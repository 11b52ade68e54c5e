"""A read-only Zarr 3 store."""

import asyncio
import os
import posixpath
import threading
from collections.abc import AsyncIterator, Iterable
from typing import TYPE_CHECKING

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype

from pinch.model.access import Extent
from pinch.model.manifest import File, PageMissingError
from pinch.worker.client.reader import may_wait_for_pages

if TYPE_CHECKING:
    from pinch.worker.client.dataset import Dataset


class PinchStore(Store):
    """`get` returns None only for a key that the version does not have, never for unavailable data."""

    supports_writes = False
    supports_deletes = False
    supports_listing = True
    supports_partial_writes = False

    def __init__(self, dataset: "Dataset", root: str) -> None:
        super().__init__(read_only=True)
        self.dataset = dataset
        self.root = root

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, PinchStore)
            and self.root == other.root
            and self.dataset.manifest_digest == other.dataset.manifest_digest
        )

    def __hash__(self) -> int:
        return hash((self.dataset.manifest_digest, self.root))

    def __repr__(self) -> str:
        return f"pinch://{self.dataset.version}/{self.root}"

    def with_read_only(self, read_only: bool = False) -> "PinchStore":
        if not read_only:
            self._check_writable()
        return PinchStore(self.dataset, self.root)

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        # Hits stay on Zarr's event loop. Misses of pages and blocks wait in threads, so that they overlap.
        token = may_wait_for_pages.set(False)
        try:
            extent = self._find_extent(key, byte_range)
        except PageMissingError:
            may_wait_for_pages.set(True)
            extent = await asyncio.to_thread(self._find_extent, key, byte_range)
        finally:
            may_wait_for_pages.reset(token)
        if extent is None:
            return None
        data = self.dataset.reader.read_if_cached(*extent)
        if data is None:
            data = await asyncio.to_thread(self.dataset.reader.read, *extent, threading.get_native_id())
        return prototype.buffer.from_bytes(data)

    def get_sync(
        self, key: str, *, prototype: BufferPrototype | None = None, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        if (extent := self._find_extent(key, byte_range)) is None:
            return None
        return (prototype or default_buffer_prototype()).buffer.from_bytes(self.dataset.reader.read(*extent))

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return await asyncio.gather(*(self.get(key, prototype, byte_range) for key, byte_range in key_ranges))

    async def exists(self, key: str) -> bool:
        return self._find_extent(key, None) is not None

    async def getsize(self, key: str) -> int:
        return self.dataset.get_regular_file(f"{self.root}/{key}").entry.size

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()

    async def set_partial_values(self, key_start_values: object) -> None:
        """Abstract before zarr 3.1.3."""
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        if directory := self._find_file(prefix):
            for file in self.dataset.iterate_descendants(directory):
                target = self.dataset.find_file(file.path) if file.entry.is_symlink else file
                if target and not target.is_directory:
                    name = os.fsdecode(file.path.removeprefix(directory.path))
                    yield posixpath.normpath(f"{prefix}/{name.lstrip('/')}").lstrip("/")

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        if directory := self._find_file(prefix):
            for file in self.dataset.iterate_children(directory):
                yield posixpath.basename(os.fsdecode(file.path))

    def _find_extent(self, key: str, byte_range: ByteRequest | None) -> Extent | None:
        file = self._find_file(key)
        if file is None or file.is_directory:
            return None
        start, stop = resolve_range(byte_range, file.entry.size)
        return file, start, stop - start

    def _find_file(self, key: str) -> File | None:
        return self.dataset.find_file(f"{self.root}/{key}")


def resolve_range(byte_range: ByteRequest | None, size: int) -> tuple[int, int]:
    match byte_range:
        case None:
            return 0, size
        case RangeByteRequest(start, end):
            return start, end
        case OffsetByteRequest(offset):
            return offset, size
        case SuffixByteRequest(suffix):
            return max(size - suffix, 0), size
    raise TypeError(f"Unexpected byte_range, got {byte_range!r}.")
