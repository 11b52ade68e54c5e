"""The version's files by node ID, which is all that most requests name."""

import mmap
import struct

from pinch.model.manifest import Entry, File, Manifest

MAX_FILE_COUNT = 1024
RECORD = struct.Struct("<IIQq")  # node ID, mode, size, mtime in nanoseconds


class FileTable:
    """Shuffled files are on many manifest pages. A record saves fetching and decoding one for each read."""

    def __init__(self, manifest: Manifest, record_count: int) -> None:
        self._manifest = manifest
        self._files: dict[int, File] = {}
        self._record_count = min(record_count, manifest.root.item_count)
        self._records = mmap.mmap(-1, self._record_count * RECORD.size, mmap.MAP_PRIVATE)

    def add_file(self, file: File) -> None:
        """Call this for each file that the kernel learns of."""
        node_id, entry = file.ordinal + 1, file.entry
        if file.is_inline:
            self._cache_file(file)
        elif entry.mtime_ns.bit_length() < 64:
            offset = node_id % self._record_count * RECORD.size
            self._records[offset : offset + RECORD.size] = RECORD.pack(
                node_id, entry.mode, entry.size, entry.mtime_ns
            )

    def get_file(self, node_id: int) -> File:
        if (file := self._files.get(node_id)) and file.path:
            return file
        file = self._manifest.get_file(node_id - 1)
        assert file is not None
        return self._cache_file(file)

    def get_attributes(self, node_id: int) -> File:
        """Like `get_file`, but the path and the digests may be empty unless the file is inline."""
        if file := self._files.get(node_id):
            return file
        record_id, mode, size, mtime_ns = RECORD.unpack_from(
            self._records, node_id % self._record_count * RECORD.size
        )
        if record_id != node_id:
            return self.get_file(node_id)
        return self._cache_file(File(node_id - 1, b"", Entry(mode, size, mtime_ns)))

    def _cache_file(self, file: File) -> File:
        if len(self._files) >= MAX_FILE_COUNT:
            self._files.clear()
        self._files[file.ordinal + 1] = file
        return file
