"""The version's files by node ID, which is all that most requests name."""

import mmap
import struct
import zlib

from pinch.model.manifest import Entry, File, Manifest

MAX_FILE_COUNT = 1024
RECORD = struct.Struct("<IHHQq")  # node ID, mode, hash of the suffix, size, mtime in nanoseconds


class FileTable:
    """Shuffled files are on many manifest pages. A record saves fetching and decoding one for each read."""

    def __init__(self, manifest: Manifest, record_count: int) -> None:
        self._manifest = manifest
        self.recent_files: dict[int, File] = {}
        self._record_count = min(record_count, manifest.root.item_count)
        self._records = mmap.mmap(-1, self._record_count * RECORD.size, mmap.MAP_PRIVATE)

    def add_file(self, file: File) -> None:
        """Call this for each file that the kernel learns of."""
        node_id, entry = file.ordinal + 1, file.entry
        if file.is_inline:
            self._cache_file(file)
        elif entry.mtime_ns.bit_length() < 64:
            offset = node_id % self._record_count * RECORD.size
            _, dot, suffix = file.path.rpartition(b"/")[2].rpartition(b".")
            suffix_hash = zlib.crc32(suffix) & 0xFFFF if dot and not suffix.isdigit() else 0
            self._records[offset : offset + RECORD.size] = RECORD.pack(
                node_id, entry.mode, suffix_hash, entry.size, entry.mtime_ns
            )

    def get_file(self, node_id: int) -> File:
        if (file := self.recent_files.get(node_id)) and file.path:
            return file
        file = self._manifest.get_file(node_id - 1)
        assert file is not None
        return self._cache_file(file)

    def get_attributes(self, node_id: int) -> File:
        """Like `get_file`, but the path and the digests may be empty unless the file is inline."""
        if file := self.recent_files.get(node_id):
            return file
        record_id, mode, _, size, mtime_ns = self._get_record(node_id)
        if record_id != node_id:
            return self.get_file(node_id)
        return self._cache_file(File(node_id - 1, b"", Entry(mode, size, mtime_ns)))

    def get_suffix_hash(self, node_id: int) -> int:
        """Return 0 if the name has no suffix, or another file has replaced its record."""
        record_id, _, suffix_hash, _, _ = self._get_record(node_id)
        return suffix_hash if record_id == node_id else 0

    def _get_record(self, node_id: int) -> tuple[int, ...]:
        return RECORD.unpack_from(self._records, node_id % self._record_count * RECORD.size)

    def _cache_file(self, file: File) -> File:
        if len(self.recent_files) >= MAX_FILE_COUNT:
            self.recent_files.clear()
        self.recent_files[file.ordinal + 1] = file
        return file
