"""Joins the small hits of a scan, so that the scheduler, the predictors and the trace see large reads."""

from pinch.worker.ipc.access_log import Record

MIN_SCAN_BYTES = 512 << 10  # Shorter runs may be adjacent rows, whose offsets the predictors need.
UNIT_SHIFT = 20  # The first read in each MiB stays a read, so that the traces of two runs align.
MAX_STREAM_COUNT = 1024


class ScanMerger:
    def __init__(self) -> None:
        self._runs: dict[int, tuple[int, int, int]] = {}  # File ID, start and end, by stream.

    def merge_records(self, records: list[Record]) -> list[Record]:
        merged: list[Record] = []
        last_indexes: dict[int, int] = {}  # In `merged`, by stream.
        for record in records:
            _, file_id, offset, length, stream = record
            run_bytes = self.add_read(file_id, offset, length, stream)
            if run_bytes >= MIN_SCAN_BYTES and (index := last_indexes.get(stream)) is not None:
                time, _, first_offset, _, _ = merged[index]
                if first_offset >> UNIT_SHIFT == offset >> UNIT_SHIFT:
                    merged[index] = time, file_id, first_offset, offset + length - first_offset, stream
                    continue
            last_indexes[stream] = len(merged)
            merged.append(record)
        return merged

    def add_read(self, file_id: int, offset: int, length: int, stream: int) -> int:
        """Return how many bytes the stream has read sequentially up to `offset`."""
        run = self._runs.get(stream)
        if run is None and len(self._runs) >= MAX_STREAM_COUNT:
            self._runs.clear()
        start = run[1] if run is not None and run[2] == offset and run[0] == file_id else offset
        self._runs[stream] = file_id, start, offset + length
        return offset - start
