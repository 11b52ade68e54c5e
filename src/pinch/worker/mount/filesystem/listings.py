"""The READDIR operations."""

import functools
from collections.abc import Callable, Iterator

from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader
from pinch.worker.mount.filesystem.attributes import get_version_ctime, pack_directory_entry, pack_entry
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.overlay.nodes import Node

DIRECTORY_CACHE_SIZE = 16
# An offset's higher bits have the number of added names at the start of the listing. A loop that writes into
# the directory that it lists must not get its own files.
INDEX_BITS = 32
CACHED_HANDLE = 1


class Listings:
    def __init__(
        self,
        reader: VersionReader,
        nodes: dict[int, Node],
        files: FileTable,
        check_run: Callable[[], None],
    ) -> None:
        self._reader = reader
        self._check_run = check_run
        self._ctime_ns = get_version_ctime(reader.version)
        self._nodes = nodes
        self._files = files
        self._get_child_ordinals = functools.lru_cache(DIRECTORY_CACHE_SIZE)(
            reader.manifest.get_child_ordinals
        )
        self._cached_node_ids: set[int] = set()  # The directories that have an open CACHED_HANDLE.

    def open_directory(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        """Let one handle of a directory at a time use the kernel's cache of its listing.

        A second handle could refill the cache after a change. If the first one's offset is then absent from
        a cache that ends on a page boundary, the kernel reports the end of the directory.
        """
        if node_id in self._cached_node_ids:
            return kernel.OPEN_OUT.pack(0, kernel.FOPEN_KEEP_CACHE)
        self._cached_node_ids.add(node_id)
        return kernel.OPEN_OUT.pack(CACHED_HANDLE, kernel.FOPEN_CACHE_DIR | kernel.FOPEN_KEEP_CACHE)

    def release_directory(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        if kernel.HANDLE.unpack_from(arguments)[0] == CACHED_HANDLE:
            self._cached_node_ids.discard(node_id)
        return b""

    def _iterate_directory(
        self, node_id: int, offset: int, added_count: int
    ) -> Iterator[tuple[bytes, File | Node | None]]:
        """Yield one name for each offset from `offset` on, with None if that entry is deleted."""
        manifest, node = self._reader.manifest, self._nodes.get(node_id)
        source = node.source if node else self._files.get_file(node_id)
        if offset < 2:
            directory: File | Node = node or self._files.get_file(node_id)
            if isinstance(directory, File):
                parent: File | Node | None = manifest.find_file(directory.path.rpartition(b"/")[0])
            else:
                parent = directory.links[0][0] if directory.links else directory
            yield from [(b".", directory), (b"..", parent)][offset:]
        index = max(offset - 2, 0)
        ordinals = self._get_child_ordinals(source.path) if source else range(0)
        for file in manifest.iterate_files(ordinals[index:]):
            name = file.path.rpartition(b"/")[2]
            yield name, node.children[name] if node and name in node.children else file
        if node:
            for added_index in range(max(index - len(ordinals), 0), min(added_count, len(node.added_names))):
                yield node.added_names[added_index], node.children[node.added_names[added_index]]

    def read_directory(
        self, has_attributes: bool, node_id: int, arguments: memoryview, thread_id: int
    ) -> bytes:
        self._check_run()
        _, offset, size, _ = kernel.READ_IN.unpack_from(arguments)
        added_count, index = divmod(offset, 1 << INDEX_BITS)
        if not offset and (node := self._nodes.get(node_id)):
            added_count = len(node.added_names)
            while added_count and node.children[node.added_names[added_count - 1]] is None:
                added_count -= 1
        reply, entries = bytearray(), self._iterate_directory(node_id, index, added_count)
        for next_offset, (name, file) in enumerate(entries, (added_count << INDEX_BITS) + index + 1):
            if file is None:
                continue
            record = pack_directory_entry(file, name, next_offset)
            if has_attributes:  # The kernel ignores those of "." and "..".
                record = pack_entry(file, self._ctime_ns) + record
            if len(reply) + len(record) > size:
                break
            reply += record
            if isinstance(file, File):
                self._files.add_file(file)
        return bytes(reply)
