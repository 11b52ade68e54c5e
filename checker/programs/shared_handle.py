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


def is_read_moved(file):
    """Seek while a read from offset 0 waits. With this switch interval, the seeker cannot run sooner."""
    sys.setswitchinterval(1000)
    file.seek(0)
    content, is_reading = file.read(), threading.Event()
    seeker = threading.Thread(target=lambda: is_reading.wait() and file.seek(PIECE_BYTES))
    seeker.start()
    file.seek(0)
    is_reading.set()
    is_moved = file.read() != content
    seeker.join()
    return is_moved


if __name__ == "__main__":
    import pinch

    file = pinch.open(sys.argv[1], cache_budget="6MiB", max_fetch="100%").open(sys.argv[2])
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        results = pool.map(read_pieces, [file] * THREAD_COUNT)
        print(digest_pieces(piece for pieces in results for piece in pieces))
    print(is_read_moved(file))
