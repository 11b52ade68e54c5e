"""How far runs with different commands have made the same reads, as a study's runs do before their shards."""

from pinch.model.digest import BLOCK_SHIFT
from pinch.model.trace import Segment

MAX_AGREED_ACCESS_COUNT = 1024  # After that many reads, a run's window is wide without agreement.
MAX_SHARED_ACCESS_COUNT = 512
MAX_SHARED_ACCESS_BYTES = 128 << 10  # Longer reads are limited by bandwidth, and gain little from a batch.


def count_equal_accesses(segment: Segment, start: int, other: Segment) -> int:
    """Count the accesses from index `start` on that `other` has in the same order."""

    def get_access(source: Segment, index: int) -> tuple[bytes, int]:
        return source.paths[source.path_indexes[index]], source.offsets[index] >> BLOCK_SHIFT

    if start >= len(segment):
        return 0
    occurrences = other.find_accesses(segment.paths[segment.path_indexes[start]], segment.offsets[start])
    other_start = min(occurrences, key=lambda index: abs(index - start), default=len(other))
    max_count = min(len(segment) - start, len(other) - other_start, MAX_AGREED_ACCESS_COUNT)
    for count in range(max_count):
        if get_access(segment, start + count) != get_access(other, other_start + count):
            return count
    return max_count


def select_shared_accesses(segment: Segment, agreed_count: int, own_segment: Segment) -> range:
    """Return the indexes of the small accesses among the first agreed_count that this run has yet to make."""
    start, stop = len(own_segment), min(agreed_count, len(segment), MAX_SHARED_ACCESS_COUNT)
    if count_equal_accesses(own_segment, 0, segment) < start:
        return range(0)
    large_indexes = (
        index for index in range(start, stop) if segment.lengths[index] > MAX_SHARED_ACCESS_BYTES
    )
    return range(start, next(large_indexes, stop))


def count_access_blocks(segment: Segment, indexes: range) -> int:
    return sum(
        (segment.offsets[index] + segment.lengths[index] - 1 >> BLOCK_SHIFT)
        - (segment.offsets[index] >> BLOCK_SHIFT)
        + 1
        for index in indexes
    )
