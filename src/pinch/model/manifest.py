"""The manifest: one Merkle B-tree of pages with content-defined boundaries.

Items are sorted by (depth, parent directory, name). A directory's children are therefore adjacent and
sorted, and the upper directories share the first page. Inner pages count the items below each child, so
every file has an ordinal that serves as its inode number and needs no table. The chunk digests of large
files and the data of inline files are separate items after all entries, so that `stat` and listings do not
load them.

Format version 1 has no symlinks, and has the data of an inline file in its entry.
"""

import operator
import stat
import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import accumulate
from typing import Annotated, NamedTuple

import msgspec

from pinch.common.errors import FormatError
from pinch.model.digest import (
    BLOCK_BYTES,
    CHUNK_BYTES,
    DIGEST_BYTES,
    ChunkReference,
    count_chunks,
    create_chunk_reference,
)
from pinch.model.symlinks import is_target_contained, resolve_path

FORMAT_VERSION = 2
MAX_INLINE_BYTES = 2048
MAX_PAGE_BYTES = BLOCK_BYTES
MAX_PATH_BYTES = 4095
MAX_FILE_BYTES = 1 << 45
MAX_ITEM_COUNT = 1 << 28
MAX_LEVEL = 32
CHUNKS_PER_SEGMENT = 64
MIN_PAGE_BYTES = 8 << 10
MEAN_EXTRA_PAGE_BYTES = 16 << 10
ENTRY_PREFIX = b"e"
SEGMENT_PREFIX = b"s"
INLINE_PREFIX = b"t"


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file, directory or symlink. Only a file has a `size`.

    `content` is the target of a symlink, the data of an inline file (of up to MAX_INLINE_BYTES), or the
    concatenated chunk digests of a larger one. In a stored page, it is empty if it is in separate items: for
    an inline file, and for a file with more than CHUNKS_PER_SEGMENT chunks.
    """

    mode: Annotated[int, msgspec.Meta(ge=0, le=0xFFFF)]
    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_FILE_BYTES)]
    mtime_ns: int
    content: bytes = b""

    @property
    def is_symlink(self) -> bool:
        return stat.S_ISLNK(self.mode)

    @property
    def has_inline_item(self) -> bool:
        return 0 < self.size <= MAX_INLINE_BYTES and not self.content

    @property
    def stat_size(self) -> int:
        """The `st_size`, which for a symlink is the length of its target."""
        return self.size or len(self.content)


class PageReference(msgspec.Struct, frozen=True, array_like=True, gc=False):
    chunk: ChunkReference
    item_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_ITEM_COUNT)]


class Page(msgspec.Struct, array_like=True, dict=True):
    """A leaf has one entry for each key; an inner page has one child, whose first key it is."""

    format_version: int
    keys: list[bytes]
    entries: list[Entry]
    children: list[PageReference]

    @cached_property
    def child_offsets(self) -> list[int]:
        """The number of items before each child, then the number in all children."""
        return list(accumulate((child.item_count for child in self.children), initial=0))

    @property
    def item_count(self) -> int:
        return len(self.entries) + self.child_offsets[-1]


class _PageKeys(msgspec.Struct, array_like=True, gc=False):
    format_version: int
    keys: list[bytes]


class PageMissingError(Exception):
    """Raised by a page source that does not block. Repeat the query once the page is loaded."""

    def __init__(self, chunk: ChunkReference) -> None:
        self.chunk = chunk


class File(NamedTuple):
    """A manifest entry with its path (relative, without a leading slash; the root is empty) and ordinal."""

    ordinal: int
    path: bytes
    entry: Entry

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.entry.mode)

    @property
    def is_inline(self) -> bool:
        return self.entry.size <= MAX_INLINE_BYTES


def join_path(directory: bytes, name: bytes) -> bytes:
    return b"%b/%b" % (directory, name) if directory else name


def create_listing_prefix(directory: bytes) -> bytes:
    depth = directory.count(b"/") + 2 if directory else 1
    return b"%b%b%b\0" % (ENTRY_PREFIX, depth.to_bytes(2), directory)


def create_entry_key(path: bytes) -> bytes:
    directory, _, name = path.rpartition(b"/")
    return create_listing_prefix(directory) + name if path else ENTRY_PREFIX


def create_segment_key(path: bytes, segment_index: int) -> bytes:
    return b"%b%b\0%b" % (SEGMENT_PREFIX, path, segment_index.to_bytes(4))


def create_inline_key(entry_key: bytes) -> bytes:
    return INLINE_PREFIX + entry_key[len(ENTRY_PREFIX) :]


def parse_entry_key(key: bytes) -> bytes:
    directory, _, name = key[3:].partition(b"\0")
    return join_path(directory, name)


def parse_segment_path(key: bytes) -> bytes:
    return key[len(SEGMENT_PREFIX) :].partition(b"\0")[0]


def validate_entry(key: bytes, entry: Entry) -> bytes:
    """Return the entry's path."""
    path = parse_entry_key(key)
    if (
        create_entry_key(path) != key
        or len(path) > MAX_PATH_BYTES
        or b"\0" in path
        or (path and not {b"", b".", b".."}.isdisjoint(path.split(b"/")))
    ):
        raise FormatError(f"manifest has the invalid path {path!r}")
    if entry.is_symlink:
        if entry.size or len(entry.content) > MAX_PATH_BYTES or not is_target_contained(path, entry.content):
            raise FormatError(f"manifest has the invalid symlink target {entry.content!r} for {path!r}")
        return path
    if entry.size <= MAX_INLINE_BYTES:
        expected_length = entry.size if entry.content else 0
    else:
        chunk_count = count_chunks(entry.size)
        expected_length = chunk_count * DIGEST_BYTES if chunk_count <= CHUNKS_PER_SEGMENT else 0
    if len(entry.content) != expected_length or stat.S_IFMT(entry.mode) not in (stat.S_IFREG, stat.S_IFDIR):
        raise FormatError(f"manifest has an invalid entry for {path!r}")
    return path


def get_inline_data(path: bytes, entry: Entry, item: Entry | None) -> bytes:
    """Return the data in `item`, the value of the inline key of `path`."""
    if item is None or len(item.content) != entry.size:
        raise FormatError(f"manifest has no valid data for {path!r}")
    return item.content


def decode_page(data: bytes) -> Page:
    if len(data) > MAX_PAGE_BYTES:
        raise FormatError(f"manifest page has {len(data)} bytes; the limit is {MAX_PAGE_BYTES}")
    try:
        page = msgspec.msgpack.decode(data, type=Page)
    except (msgspec.DecodeError, RecursionError) as error:
        raise FormatError(f"malformed manifest page: {error}") from None
    if not 1 <= page.format_version <= FORMAT_VERSION:
        raise FormatError(f"manifest format version {page.format_version} is not supported: upgrade Pinch")
    if not page.keys or sorted((len(page.entries), len(page.children))) != [0, len(page.keys)]:
        raise FormatError("manifest page does not have one value for each key")
    if any(map(operator.ge, page.keys, page.keys[1:])):
        raise FormatError("manifest page has unsorted keys")
    return page


def is_inline_data_page(data: bytes) -> bool:
    """Whether an encoded page has only keys of inline data. Its values are not decoded."""
    try:
        return msgspec.msgpack.decode(data, type=_PageKeys).keys[:1] >= [INLINE_PREFIX]
    except (msgspec.DecodeError, RecursionError):
        return False


def build_manifest(
    entries: Iterable[tuple[bytes, Entry]], write_page: Callable[[ChunkReference, bytes], None]
) -> PageReference:
    """Pass every page to `write_page` and return the root.

    `entries` has the root directory (path b"") and every path below it, in any order, with all of its
    `content`.
    """
    items: list[tuple[bytes, Entry]] = []
    segment_bytes = CHUNKS_PER_SEGMENT * DIGEST_BYTES
    for path, entry in entries:
        if count_chunks(entry.size) > CHUNKS_PER_SEGMENT:
            for index, start in enumerate(range(0, len(entry.content), segment_bytes)):
                digests = entry.content[start : start + segment_bytes]
                items.append((create_segment_key(path, index), Entry(0, 0, 0, digests)))
            entry = msgspec.structs.replace(entry, content=b"")
        elif 0 < entry.size <= MAX_INLINE_BYTES:
            items.append((create_inline_key(create_entry_key(path)), Entry(0, 0, 0, entry.content)))
            entry = msgspec.structs.replace(entry, content=b"")
        items.append((create_entry_key(path), entry))
    builder = ManifestBuilder(write_page)
    for key, entry in sorted(items, key=lambda item: item[0]):
        builder.add_item(key, entry)
    return builder.finish_manifest()


class ManifestBuilder:
    """Builds the tree from items in key order, and holds one unfinished page for each level.

    A page ends after a key whose hash is small, so that an insertion changes only the pages around it.
    The data of inline files begins a new leaf.
    """

    def __init__(self, write_page: Callable[[ChunkReference, bytes], None], level: int = 0) -> None:
        self._write_page = write_page
        self._level = level
        self._parent: ManifestBuilder | None = None
        self._page = Page(FORMAT_VERSION, [], [], [])
        self._page_bytes = 0
        self._last_key = b""

    def add_item(self, key: bytes, value: Entry | PageReference) -> None:
        if key <= self._last_key:
            raise FormatError(f"the manifest key {key!r} is repeated or out of order")
        begins_data = self._level == 0 and self._last_key < INLINE_PREFIX <= key
        self._last_key = key
        item_bytes = len(msgspec.msgpack.encode((key, value)))
        if self._page_bytes + item_bytes > MAX_PAGE_BYTES - 64 or (begins_data and self._page.keys):
            self._end_page()
        self._page_bytes += item_bytes
        self._page.keys.append(key)
        if isinstance(value, PageReference):
            self._page.children.append(value)
        else:
            self._page.entries.append(value)
            if key.startswith(ENTRY_PREFIX):
                validate_entry(key, value)
        key_hash = zlib.crc32(key, self._level) * 0x9E3779B1 >> 16
        if self._page_bytes >= MIN_PAGE_BYTES and key_hash % MEAN_EXTRA_PAGE_BYTES < item_bytes:
            self._end_page()

    def try_add_subtree(self, first_key: bytes, page: PageReference, level: int) -> bool:
        """Add a finished page of `level`, in which leaves have 0, unless an unfinished one precedes it."""
        if self._level > level:
            self.add_item(first_key, page)
            return True
        if self._page.keys:
            return False
        self._parent = self._parent or ManifestBuilder(self._write_page, self._level + 1)
        return self._parent.try_add_subtree(first_key, page, level)

    def finish_manifest(self) -> PageReference:
        """Write the unfinished pages and return the root."""
        if self._parent is None and len(self._page.children) == 1:
            return self._page.children[0]
        if self._page.keys:
            self._end_page()
        if self._parent is None:
            raise FormatError("manifest has no root directory")
        return self._parent.finish_manifest()

    def _end_page(self) -> None:
        page, self._page, self._page_bytes = self._page, Page(FORMAT_VERSION, [], [], []), 0
        if page.item_count > MAX_ITEM_COUNT:
            raise FormatError(f"manifest has more than the limit of {MAX_ITEM_COUNT} items")
        data = msgspec.msgpack.encode(page)
        reference = PageReference(create_chunk_reference(data), page.item_count)
        self._write_page(reference.chunk, data)
        self._parent = self._parent or ManifestBuilder(self._write_page, self._level + 1)
        self._parent.add_item(page.keys[0], reference)


class Manifest:
    """Queries on one version. `get_page` may block, or raise PageMissingError."""

    def __init__(
        self,
        root: PageReference,
        get_page: Callable[[ChunkReference], Page],
        on_error: Callable[[FormatError], None] | None = None,
    ) -> None:
        """`on_error` sees each inconsistency before it is raised."""
        self.root = root
        self._on_error = on_error
        self._get_page = get_page

    def find_file(self, path: bytes) -> File | None:
        """Return the entry at exactly `path`, without following any symlink."""
        if len(path) > MAX_PATH_BYTES:
            return None
        key = create_entry_key(path)
        ordinal, entry = self._search(key)
        if entry is None:
            return None
        file = self._create_file(ordinal, key, entry)
        return file if file.path == path else None

    def resolve_file(self, path: bytes, follows_last: bool = True) -> File | None:
        """Look up `path` as a file system does. A loop of symlinks raises OSError(ELOOP)."""
        path = path.lstrip(b"/")
        if file := self.find_file(path):
            if not (follows_last and file.entry.is_symlink):
                return file
        else:
            directory, _, name = path.rpartition(b"/")
            if (
                name not in (b"", b".", b"..")
                and (parent := self.find_file(directory))
                and parent.is_directory
            ):
                return None
        return self.find_file(resolve_path(path, self._read_link, follows_last))

    def get_file(self, ordinal: int) -> File | None:
        """Return the entry with this ordinal, or None if there is none. The root directory's is 0."""
        return next(self.iterate_files(range(ordinal, ordinal + 1)), None) if ordinal >= 0 else None

    def get_child_ordinals(self, directory: bytes) -> range:
        prefix = create_listing_prefix(directory)
        return range(self._search(prefix)[0], self._search(prefix[:-1] + b"\1")[0])

    def iterate_files(self, ordinals: range | None = None) -> Iterator[File]:
        """Yield the entries with these ordinals, by default all. A directory precedes its children."""
        ordinal, stop = (0, self.root.item_count) if ordinals is None else (ordinals.start, ordinals.stop)
        while ordinal < min(stop, self.root.item_count):
            page, start = self._find_leaf(ordinal)
            for index in range(start, min(len(page.keys), start + stop - ordinal)):
                if not page.keys[index].startswith(ENTRY_PREFIX):
                    return
                yield self._create_file(ordinal, page.keys[index], page.entries[index])
                ordinal += 1

    def read_inline_file(self, file: File) -> bytes:
        if not file.entry.has_inline_item:
            return file.entry.content
        item = self._search(create_inline_key(create_entry_key(file.path)))[1]
        try:
            return get_inline_data(file.path, file.entry, item)
        except FormatError as error:
            raise self._create_error(str(error)) from None

    def get_chunk(self, file: File, chunk_index: int) -> ChunkReference:
        digests = file.entry.content
        segment_index, index = divmod(chunk_index, CHUNKS_PER_SEGMENT)
        if not digests and (segment := self._search(create_segment_key(file.path, segment_index))[1]):
            digests = segment.content
        digest = digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
        if len(digest) != DIGEST_BYTES:
            raise self._create_error(f"manifest has no digest for chunk {chunk_index} of {file.path!r}")
        return ChunkReference(digest, min(CHUNK_BYTES, file.entry.size - chunk_index * CHUNK_BYTES))

    def iterate_chunks(self, file: File) -> Iterator[ChunkReference]:
        for chunk_index in range(0 if file.is_inline else count_chunks(file.entry.size)):
            yield self.get_chunk(file, chunk_index)

    def iterate_pages(self) -> Iterator[ChunkReference]:
        stack = [(self.root, 0)]
        while stack:
            reference, level = stack.pop()
            yield reference.chunk
            stack.extend((child, level + 1) for child in self._load_page(reference, level).children)

    def _read_link(self, path: bytes) -> bytes | None:
        file = self.find_file(path)
        return file.entry.content if file and file.entry.is_symlink else None

    def _load_page(self, reference: PageReference, level: int) -> Page:
        page = self._get_page(reference.chunk)
        if level >= MAX_LEVEL or page.item_count != reference.item_count:
            raise self._create_error(
                f"manifest page {reference.chunk.digest.hex()} does not match its parent"
            )
        return page

    def _search(self, key: bytes) -> tuple[int, Entry | None]:
        """Return the number of items before `key`, and its entry if it exists."""
        ordinal = level = 0
        page = self._load_page(self.root, level)
        while page.children:
            index = max(bisect_right(page.keys, key) - 1, 0)
            ordinal += page.child_offsets[index]
            level += 1
            page = self._load_page(page.children[index], level)
        index = bisect_left(page.keys, key)
        is_found = index < len(page.keys) and page.keys[index] == key
        return ordinal + index, page.entries[index] if is_found else None

    def _find_leaf(self, ordinal: int) -> tuple[Page, int]:
        level = 0
        page = self._load_page(self.root, level)
        while page.children:
            index = bisect_right(page.child_offsets, ordinal) - 1
            ordinal -= page.child_offsets[index]
            level += 1
            page = self._load_page(page.children[index], level)
        return page, ordinal

    def _create_error(self, message: str) -> FormatError:
        error = FormatError(message)
        if self._on_error is not None:
            self._on_error(error)
        return error

    def _create_file(self, ordinal: int, key: bytes, entry: Entry) -> File:
        try:
            return File(ordinal, validate_entry(key, entry), entry)
        except FormatError as error:
            raise self._create_error(str(error)) from None
