"""Streams ranges of a manifest in key order, fetching many pages at a time."""

import contextlib
import os
import stat
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable
from typing import NamedTuple

import msgspec

from pinch.common.errors import ChunkUnavailableError, FormatError, NotFoundError, UsageError
from pinch.model.digest import CHUNK_BYTES, DIGEST_BYTES, ChunkReference, count_chunks
from pinch.model.manifest import (
    CHUNKS_PER_SEGMENT,
    ENTRY_PREFIX,
    INLINE_PREFIX,
    MAX_INLINE_BYTES,
    MAX_LEVEL,
    MAX_PATH_BYTES,
    SEGMENT_PREFIX,
    Entry,
    File,
    Manifest,
    Page,
    PageMissingError,
    PageReference,
    create_entry_key,
    create_inline_key,
    create_segment_key,
    decode_page,
    get_inline_data,
    parse_entry_key,
    validate_entry,
)
from pinch.model.protocol import Version
from pinch.tools.datasets.fetcher import ChunkFetcher
from pinch.tools.iteration import chain_items, map_in_order

PAGE_CONCURRENCY = 64
CACHED_PAGE_COUNT = 32


class KeyRanges:
    """Disjoint half-open ranges of manifest keys."""

    def __init__(self, ranges: Iterable[tuple[bytes, bytes]]) -> None:
        self._bounds = sorted(bound for bounds in ranges for bound in bounds)

    def __contains__(self, key: bytes) -> bool:
        return bisect_right(self._bounds, key) % 2 == 1

    def overlaps_range(self, start: bytes, stop: bytes) -> bool:
        index = bisect_right(self._bounds, start)
        return index % 2 == 1 or (index < len(self._bounds) and self._bounds[index] < stop)


def _create_subtree_ranges(prefix: bytes, path: bytes) -> list[tuple[bytes, bytes]]:
    if not path:
        return [(prefix, prefix[:-1] + bytes([prefix[-1] + 1]))]
    return [(prefix + path + b"\0", prefix + path + b"\1"), (prefix + path + b"/", prefix + path + b"0")]


def create_entry_ranges(path: bytes, prefix: bytes = ENTRY_PREFIX) -> KeyRanges:
    """Select the entries of `path` and of everything below it, or with INLINE_PREFIX their inline data."""
    if not path:
        return KeyRanges(_create_subtree_ranges(prefix, path))
    key = prefix + create_entry_key(path).removeprefix(ENTRY_PREFIX)
    ranges = [(key, key + b"\0")]
    for depth in range(path.count(b"/") + 2, MAX_PATH_BYTES // 2 + 2):
        ranges += _create_subtree_ranges(prefix + depth.to_bytes(2), path)
    return KeyRanges(ranges)


def create_segment_ranges(path: bytes) -> KeyRanges:
    """Select the segments of `path` and of everything below it."""
    return KeyRanges(_create_subtree_ranges(SEGMENT_PREFIX, path))


class Subtree(NamedTuple):
    start_key: bytes
    stop_key: bytes
    page: PageReference


def list_children(parent: Subtree, page: Page) -> list[Subtree]:
    return list(map(Subtree, page.keys, [*page.keys[1:], parent.stop_key], page.children))


class VersionPiece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One chunk of a file, or the whole of an inline file, an empty file, a directory or a symlink."""

    path: bytes
    entry: Entry
    chunk_index: int
    size: int
    content: bytes  # The digest, an inline file's data, or a symlink's target.

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.entry.mode)

    @property
    def is_last(self) -> bool:
        return (self.chunk_index + 1) * CHUNK_BYTES >= self.entry.size

    @property
    def chunk(self) -> ChunkReference | None:
        return ChunkReference(self.content, self.size) if self.entry.size > MAX_INLINE_BYTES else None

    async def fetch_data(self, fetcher: ChunkFetcher) -> bytes | bytearray:
        chunk = self.chunk
        return await fetcher.fetch_chunk(chunk, self.path, self.chunk_index) if chunk else self.content


async def _advance_to_key(items: AsyncIterator[tuple[bytes, Entry]], key: bytes) -> Entry | None:
    async for item_key, value in items:
        if item_key >= key:
            return value if item_key == key else None
    return None


class VersionTree:
    def __init__(
        self,
        fetcher: ChunkFetcher,
        version: Version | None = None,
        find_page: Callable[[bytes], bytes | None] = lambda digest: None,
    ) -> None:
        """`version` is any of the fetcher's dataset. Pages that `find_page` returns are not fetched."""
        self.fetcher = fetcher
        self.version = version or fetcher.version
        self._find_page = find_page
        self.root = Subtree(b"", b"\xff", self.version.root)
        self.loaded_pages: set[ChunkReference] = set()
        self._pages: OrderedDict[ChunkReference, Page] = OrderedDict()

    async def load_page(self, subtree: Subtree) -> Page:
        page = await self._load_chunk(subtree.page.chunk)
        if page.keys[0] < subtree.start_key or page.keys[-1] >= subtree.stop_key:
            raise FormatError(f"manifest page {subtree.page.chunk.digest.hex()} does not match its parent")
        return page

    async def _load_chunk(self, chunk: ChunkReference) -> Page:
        page = self._pages.pop(chunk, None)
        if page is None:
            data = self._find_page(chunk.digest)
            try:
                page = decode_page(data or bytes(await self.fetcher.fetch_chunk(chunk, None)))
            except ChunkUnavailableError as error:  # It names the fetcher's version.
                message = str(error).replace(
                    f" in {self.fetcher.version.label} ", f" in {self.version.label} ", 1
                )
                raise ChunkUnavailableError(message) from None
            self.loaded_pages.add(chunk)
        self._pages[chunk] = page
        if len(self._pages) > CACHED_PAGE_COUNT:
            self._pages.popitem(last=False)
        return page

    async def expand_level(self, level: list[Subtree], ranges: KeyRanges) -> list[Subtree] | None:
        """Return the children that overlap `ranges`, or None if `level` holds leaves."""
        if not level or not (await self.load_page(level[0])).children:
            return None
        children: list[Subtree] = []
        async for parent, page in self._load_pages(level, expects_leaves=False):
            subtrees = list_children(parent, page)
            children += (item for item in subtrees if ranges.overlaps_range(item.start_key, item.stop_key))
        return children

    async def iterate_items(
        self, ranges: KeyRanges, leaves: list[Subtree] | None = None
    ) -> AsyncIterator[tuple[bytes, Entry]]:
        """Yield the keys and values in `ranges`, by default from all leaves."""
        if leaves is None:
            leaves = [self.root]
            for _ in range(MAX_LEVEL):
                if (children := await self.expand_level(leaves, ranges)) is None:
                    break
                leaves = children
        async for _, page in self._load_pages(leaves, expects_leaves=True):
            for item in zip(page.keys, page.entries, strict=True):
                if item[0] in ranges:
                    yield item

    async def find_entry(self, path: bytes) -> Entry | None:
        if len(path) > MAX_PATH_BYTES:
            return None
        key = create_entry_key(path)
        return (await self.find_items([key])).get(key)

    async def find_items(self, keys: Iterable[bytes]) -> dict[bytes, Entry]:
        bounds = {(key, key + b"\0") for key in keys}
        return {key: entry async for key, entry in self.iterate_items(KeyRanges(bounds))} if bounds else {}

    async def resolve_file(self, path: bytes) -> File:
        """Return the file or directory that `path` leads to, through any symlinks."""
        pages: dict[ChunkReference, Page] = {}

        def get_page(chunk: ChunkReference) -> Page:
            if chunk not in pages:
                raise PageMissingError(chunk)
            return pages[chunk]

        while True:
            try:
                if file := Manifest(self.version.root, get_page).resolve_file(path):
                    return file
                raise self._create_path_error(path)
            except PageMissingError as error:
                pages[error.chunk] = await self._load_chunk(error.chunk)
            except OSError:
                raise UsageError(
                    f"{os.fsdecode(path)!r} in {self.version.label} is a cyclic symlink"
                ) from None

    def _create_path_error(self, path: bytes) -> NotFoundError:
        return NotFoundError(f"{self.version.label} has no path {os.fsdecode(path)!r}")

    async def get_entry(self, path: bytes) -> Entry:
        if (entry := await self.find_entry(path)) is None:
            raise self._create_path_error(path)
        return entry

    async def iterate_pieces(
        self, root: bytes, is_excluded: Callable[[bytes], bool]
    ) -> AsyncIterator[VersionPiece]:
        """Yield the pieces at and below `root` in manifest order, so each directory before its children."""
        directories: dict[bytes, bool] = {}  # Whether each is excluded.
        inline_items = self.iterate_items(create_entry_ranges(root, INLINE_PREFIX))
        async for key, entry in self.iterate_items(create_entry_ranges(root)):
            validate_entry(key, entry)
            path = parse_entry_key(key)
            parent = path.rpartition(b"/")[0]
            if path != root and parent not in directories:  # Such as a path below a symlink.
                raise FormatError(f"manifest has no parent directory for {path!r}")
            is_skipped = path != root and (directories[parent] or is_excluded(path))
            if stat.S_ISDIR(entry.mode):
                directories[path] = is_skipped
            if is_skipped:
                continue
            if entry.has_inline_item:
                item = await _advance_to_key(inline_items, create_inline_key(key))
                yield VersionPiece(path, entry, 0, entry.size, get_inline_data(path, entry, item))
            elif entry.size <= CHUNK_BYTES:
                yield VersionPiece(path, entry, 0, entry.size, entry.content)
            else:
                offset = 0
                async for digests in self._iterate_segments(path, entry):
                    for start in range(0, len(digests), DIGEST_BYTES):
                        size = min(CHUNK_BYTES, entry.size - offset)
                        yield VersionPiece(
                            path, entry, offset // CHUNK_BYTES, size, digests[start : start + DIGEST_BYTES]
                        )
                        offset += size

    async def _iterate_segments(self, path: bytes, entry: Entry) -> AsyncIterator[bytes]:
        if entry.content:
            yield entry.content
            return
        remaining_count = count_chunks(entry.size)
        segment_index = 0
        async for key, segment in self.iterate_items(create_segment_ranges(path)):
            chunk_count = min(remaining_count, CHUNKS_PER_SEGMENT)
            if (key, len(segment.content)) != (
                create_segment_key(path, segment_index),
                chunk_count * DIGEST_BYTES,
            ):
                break
            yield segment.content
            remaining_count -= chunk_count
            segment_index += 1
        if remaining_count:
            raise FormatError(f"manifest has no valid segment {segment_index} of {path!r}")

    async def _load_pages(
        self, level: list[Subtree], expects_leaves: bool
    ) -> AsyncIterator[tuple[Subtree, Page]]:
        async with contextlib.aclosing(
            map_in_order(self.load_page, chain_items(level), PAGE_CONCURRENCY)
        ) as pages:
            async for subtree, page in pages:
                if bool(page.entries) != expects_leaves:
                    raise FormatError(f"the manifest of {self.version.label} is not a balanced tree")
                yield subtree, page
