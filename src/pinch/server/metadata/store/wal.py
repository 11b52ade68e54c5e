"""Reads the end of a stopped etcd member's write-ahead log (WAL), and prepares it for recovery.

The format is that of etcd's `wal` and `raftpb` packages. A segment is a sequence of frames: a 64-bit
little-endian word (record size in the low 56 bits, padding size in the next 3), then a protobuf record
{1: type, 2: running CRC-32C, 3: data}, padded to 8 bytes.
"""

import json
import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_CONFIGURATION_CHANGE_ENTRY = 1
_ADD_NODE_CHANGE = 0
# More than etcd keeps in memory after a snapshot (5000), plus the entries between two snapshots.
_COMPACTION_ENTRY_COUNT = 6000


class LogPosition(NamedTuple):
    """The term and index of a log's last entry. Positions compare as logs do in a Raft election."""

    term: int
    entry_index: int


EMPTY_POSITION = LogPosition(0, 0)


@dataclass
class LogTail:
    """What a segment holds, up to its first invalid record."""

    segment: Path
    valid_bytes: int = 0
    crc: int = 0
    member_id: int = 0
    current_term: int = 0
    position: LogPosition = EMPTY_POSITION
    has_entries: bool = False
    committed_index: int = 0
    """A lower bound, since etcd does not sync it."""
    last_indexes: dict[int, int] = field(default_factory=dict)
    """Term -> the index of the log's last entry in that term, for the terms in the segment."""

    def contains_position(self, position: LogPosition) -> bool:
        """Return True if a log that ends at position is known to be a prefix of this one."""
        return position.entry_index <= self.last_indexes.get(position.term, -1)

    def append_position(self, position: LogPosition) -> None:
        if position.entry_index <= self.position.entry_index:  # The entry truncates the log at its index.
            self.last_indexes = {
                term: index for term, index in self.last_indexes.items() if index < position.entry_index
            }
        self.position, self.last_indexes[position.term] = position, position.entry_index

    @property
    def etcd_directory(self) -> Path:
        return self.segment.parents[2]

    @property
    def highest_term(self) -> int:
        return max(self.current_term, self.position.term)


def read_log_tail(etcd_directory: Path) -> LogTail | None:
    """Return the end of the log, or None if there is no log or its last segment has no valid header."""
    segments = sorted((etcd_directory / "member" / "wal").glob("*.wal"))
    if not segments:
        return None
    tail = earlier = _scan_segment(segments.pop())
    while segments and not earlier.has_entries:
        earlier = _scan_segment(segments.pop())
        tail.position = max(tail.position, earlier.position)
        tail.last_indexes = earlier.last_indexes | tail.last_indexes
    return tail if tail.member_id else None


def append_commit_record(tail: LogTail, term: int, applied_index: int = 0, commit_all: bool = True) -> None:
    """Commit the whole log, make its member a voter, and move to term, which must exceed tail's.

    `etcd --force-new-cluster` discards every entry after the stored commit index, which lags behind
    acknowledged writes. Committing the rest is safe: their outcome was either success or unknown.
    etcd ignores the promotion unless the member is a learner, which could not start a cluster.
    Without commit_all, the entries that are not known to be committed are replaced.

    If the log has lost entries up to the database's applied_index, etcd would skip as many new ones, and a
    learner that replays the log would lack them. Empty entries then fill the gap and cause a compaction,
    after which a learner receives the database.
    """
    last_index = tail.position.entry_index
    if not commit_all:
        last_index = min(last_index, max(tail.committed_index, applied_index))
    index = last_index + 1 if applied_index <= last_index else applied_index + _COMPACTION_ENTRY_COUNT
    records = [(_ENTRY_RECORD, _encode_message({2: term, 3: item})) for item in range(last_index + 1, index)]
    context = json.dumps({"id": tail.member_id, "isPromote": True}).encode()
    promotion = _encode_message({2: _ADD_NODE_CHANGE, 3: tail.member_id, 4: context})
    entry = _encode_message({1: _CONFIGURATION_CHANGE_ENTRY, 2: term, 3: index, 4: promotion})
    state = _encode_message({1: term, 2: 0, 3: index})
    crc, frames = tail.crc, bytearray()
    for record_type, data in (*records, (_ENTRY_RECORD, entry), (_STATE_RECORD, state)):
        crc = google_crc32c.extend(crc, data)
        record = _encode_message({1: record_type, 2: crc, 3: data})
        padding_bytes = -len(record) % 8
        word = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
        frames += word.to_bytes(8, "little") + record + bytes(padding_bytes)
    with tail.segment.open("r+b") as file:
        file.truncate(tail.valid_bytes)
        file.seek(tail.valid_bytes)
        file.write(frames)
        file.flush()
        os.fsync(file.fileno())


def _scan_segment(segment: Path) -> LogTail:
    tail = LogTail(segment)
    try:
        for record, end_offset in _read_records(segment):
            record_type, crc, data = record[1], record[2], record.get(3, b"")
            if record_type != _CRC_RECORD and crc != google_crc32c.extend(tail.crc, data):
                break
            fields = _decode_message(data)
            if record_type == _METADATA_RECORD:
                tail.member_id = fields[1]
            elif record_type == _ENTRY_RECORD:
                tail.append_position(LogPosition(fields[2], fields[3]))
                tail.has_entries = True
            elif record_type == _STATE_RECORD:
                tail.current_term = fields[1]
                tail.committed_index = max(tail.committed_index, fields.get(3, 0))
            elif record_type == _SNAPSHOT_RECORD:
                if (position := LogPosition(fields[2], fields[1])) > tail.position:
                    tail.append_position(position)
                tail.committed_index = max(tail.committed_index, position.entry_index)
            elif record_type != _CRC_RECORD:
                break
            tail.crc, tail.valid_bytes = crc, end_offset
    except (LookupError, TypeError, ValueError):
        pass  # A torn or corrupt record ends the log.
    return tail


def _read_records(segment: Path) -> Iterator[tuple[dict[int, Any], int]]:
    """Yield each record with the offset of the next frame."""
    segment_bytes = segment.stat().st_size
    end_offset = 0
    with segment.open("rb") as file:
        while word := int.from_bytes(file.read(8), "little"):
            record_bytes, padding_bytes = word & (2**56 - 1), (word >> 56) & 7
            end_offset += 8 + record_bytes + padding_bytes
            if end_offset > segment_bytes:
                return
            yield _decode_message(file.read(record_bytes + padding_bytes)[:record_bytes]), end_offset


def _decode_message(data: bytes) -> dict[int, Any]:
    """Decode a protobuf message whose fields are varints or byte strings."""
    fields: dict[int, Any] = {}
    offset = 0
    while offset < len(data):
        tag = data[offset]
        value, offset = _decode_varint(data, offset + 1)
        if tag & 7 == 0:
            fields[tag >> 3] = value
        elif tag & 7 == 2:
            fields[tag >> 3] = data[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"unexpected wire type {tag & 7}")
    return fields


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while shift < 64:
        byte = data[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, offset
        shift += 7
    raise ValueError("varint exceeds 64 bits")


def _encode_message(fields: dict[int, int | bytes]) -> bytes:
    return b"".join(
        bytes([number << 3]) + _encode_varint(value)
        if isinstance(value, int)
        else bytes([number << 3 | 2]) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
