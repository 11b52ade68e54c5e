"""The analysis of every worker: analysis.py DATA_DIRECTORY FORM SEED COUNT CHUNK_COUNT [--shard INDEX].

whole, headers: read COUNT scattered chunks, whole or their first 4 KiB, then the consecutive chunks of the
    shard, and print a digest of each part. Each header's bytes determine which header is read next.
compute: like whole, with about 30 ms of computation for each chunk.
zipf: read chunks of Zipf popularity in several threads for COUNT seconds, and compare each with its content.
"""

import argparse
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
CHUNKS_PER_SHARD = 3
ZIPF_EXPONENT = 0.9
ZIPF_THREAD_COUNT = 2


def generate_chunk(index, size=CHUNK_BYTES):
    return blake3(b"chunk %d" % index).digest(size)


def get_file_name(chunk_index):
    return f"recording-{chunk_index // CHUNKS_PER_FILE:03}.bin"


def read_chunk(directory, index, size):
    with open(f"{directory}/{get_file_name(index)}", "rb", buffering=0) as file:
        return os.pread(file.fileno(), size, index % CHUNKS_PER_FILE * CHUNK_BYTES)


def hash_header_chain(get_chunk, seed, count, chunk_count):
    """No index exists before the previous header has been read, so only a trace can predict the reads."""
    digest, visited_indexes = blake3(b"seed %d" % seed), set()
    for _ in range(min(count, chunk_count)):
        index = int.from_bytes(digest.digest(8)) % chunk_count
        while index in visited_indexes:
            index = (index + 1) % chunk_count
        visited_indexes.add(index)
        digest.update(get_chunk(index, READ_BYTES["headers"]))
    return digest.hexdigest()


def hash_study(get_chunk, form, seed, count, chunk_count):
    if form == "headers":
        return hash_header_chain(get_chunk, seed, count, chunk_count)
    digest = blake3()
    for index in random.Random(seed).sample(range(chunk_count), count):
        data = get_chunk(index, READ_BYTES[form])
        for _ in range(COMPUTE_PASS_COUNT if form == "compute" else 1):
            digest.update(data)
    return digest.hexdigest()


def hash_shard(get_chunk, shard_index, chunk_count):
    digest = blake3()
    if shard_index is not None:
        for index in range(shard_index * CHUNKS_PER_SHARD, (shard_index + 1) * CHUNKS_PER_SHARD):
            digest.update(get_chunk(index % chunk_count, CHUNK_BYTES))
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory")
    parser.add_argument("form")
    parser.add_argument("numbers", type=int, nargs=3)
    parser.add_argument("--shard", type=int)
    arguments = parser.parse_args()
    if arguments.form == "zipf":
        output = read_popular_chunks(arguments.data_directory, *arguments.numbers)
    else:
        timing = {"imports": time.time(), "read_seconds": []}

        def get_chunk(index, size):
            start = time.perf_counter()
            data = read_chunk(arguments.data_directory, index, size)
            timing["read_seconds"].append(round(time.perf_counter() - start, 5))
            return data

        output = [hash_study(get_chunk, arguments.form, *arguments.numbers)]
        timing["shared reads"] = time.time()
        output.append(hash_shard(get_chunk, arguments.shard, arguments.numbers[-1]))
        timing["shard"] = time.time()
        print("analysis timing", json.dumps(timing), file=sys.stderr)
    print(json.dumps(output))


if __name__ == "__main__":
    main()
