"""The analysis of every worker: analysis.py DATA_DIRECTORY FORM SEED COUNT CHUNK_COUNT. It knows only files.

whole, headers: read COUNT scattered chunks, whole or their first 4 KiB, and print their digest.
compute: like whole, with about 30 ms of computation for each chunk.
zipf: read chunks of Zipf popularity in several threads for COUNT seconds, and compare each with its content.
"""

import itertools
import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

CHUNK_BYTES = 4 << 20
CHUNKS_PER_FILE = 100
READ_BYTES = {"whole": CHUNK_BYTES, "headers": 4096, "compute": CHUNK_BYTES}
COMPUTE_PASS_COUNT = 20
ZIPF_EXPONENT = 0.9
ZIPF_THREAD_COUNT = 2


def generate_chunk(index, size=CHUNK_BYTES):
    return blake3(b"chunk %d" % index).digest(size)


def get_file_name(chunk_index):
    return f"recording-{chunk_index // CHUNKS_PER_FILE:03}.bin"


def read_chunk(directory, index, size):
    with open(f"{directory}/{get_file_name(index)}", "rb", buffering=0) as file:
        return os.pread(file.fileno(), size, index % CHUNKS_PER_FILE * CHUNK_BYTES)


def hash_study(get_chunk, form, seed, count, chunk_count):
    digest = blake3()
    for index in random.Random(seed).sample(range(chunk_count), count):
        data = get_chunk(index, READ_BYTES[form])
        for _ in range(COMPUTE_PASS_COUNT if form == "compute" else 1):
            digest.update(data)
    return digest.hexdigest()


def read_popular_chunks(directory, seed, seconds, chunk_count):
    indexes = random.Random(seed).sample(range(chunk_count), chunk_count)
    weights = list(itertools.accumulate(rank**-ZIPF_EXPONENT for rank in range(1, chunk_count + 1)))
    deadline, durations = time.monotonic() + seconds, []

    def read_until_deadline(_):
        while (start := time.monotonic()) < deadline:
            index = random.choices(indexes, cum_weights=weights)[0]
            data = read_chunk(directory, index, CHUNK_BYTES)
            durations.append(round(time.monotonic() - start, 3))
            if data != generate_chunk(index):
                sys.exit(f"chunk {index} has wrong bytes")

    with ThreadPoolExecutor(ZIPF_THREAD_COUNT) as threads:
        list(threads.map(read_until_deadline, range(ZIPF_THREAD_COUNT)))
    return durations


if __name__ == "__main__":
    data_directory, form, *numbers = sys.argv[1:]
    if form == "zipf":
        output = read_popular_chunks(data_directory, *map(int, numbers))
    else:
        output = hash_study(lambda *chunk: read_chunk(data_directory, *chunk), form, *map(int, numbers))
    print(json.dumps(output))
