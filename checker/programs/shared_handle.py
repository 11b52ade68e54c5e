"""Threads read one file object to its end. Usage: python shared_handle.py VERSION PATH."""

import hashlib
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

PIECE_BYTES = 100_003
THREAD_COUNT = 4


def digest_pieces(pieces):
    return hashlib.sha256(b"".join(sorted(pieces))).hexdigest()


def read_pieces(file):
    return list(iter(lambda: file.read(PIECE_BYTES), b""))


def count_moved_reads(file):
    """Seek while a read from offset 0 is in progress. It must return the bytes of either position."""
    file.seek(0)
    content, moved_count = file.read(), 0
    for delay_seconds in (0.0005, 0.001, 0.002, 0.004, 0.008):
        file.seek(0)
        seeker = threading.Timer(delay_seconds, file.seek, [PIECE_BYTES])
        seeker.start()
        moved_count += file.read(len(content)) not in (content, content[PIECE_BYTES:])
        seeker.join()
    return moved_count


if __name__ == "__main__":
    import pinch

    file = pinch.open(sys.argv[1], cache_budget="6MiB", max_fetch="100%").open(sys.argv[2])
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        results = pool.map(read_pieces, [file] * THREAD_COUNT)
        print(digest_pieces(piece for pieces in results for piece in pieces))
    print(count_moved_reads(file))
