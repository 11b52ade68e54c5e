"""Seeded directory trees: the content of a version is a function of its `TreeKey`."""

import io
import os
import random
import zlib
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

import numpy as np

from checker.analysis import (
    CHANNEL_COUNT,
    EVENTS_PATH,
    FRAME_PATHS,
    FRAME_TABLE_PATH,
    IDENTITY_PATH,
    ROW_BYTES,
    SUBJECTS,
)

CHUNK_BYTES = 4 << 20
SMALL_FILE_COUNT = 200
EMPTY_DIRECTORY = "empty"
DIRECTORY_MODE = 0o755
LARGE_DATASET_PREFIX = "large-"


@dataclass(frozen=True)
class TreeKey:
    dataset: str
    publisher: str
    generation: int
    recording_bytes: int

    def format(self) -> str:
        return f"{self.dataset} {self.publisher} {self.generation} {self.recording_bytes}"

    @classmethod
    def parse(cls, text: str) -> "TreeKey":
        dataset, publisher, generation, recording_bytes = text.split()
        return cls(dataset, publisher, int(generation), int(recording_bytes))


@dataclass(frozen=True)
class File:
    content: bytes
    mode: int
    modification_time_ns: int


def create_generator(*labels: object) -> np.random.Generator:
    return np.random.default_rng(list(repr(labels).encode()))


def generate_content(key: TreeKey, path: str, size: int) -> bytes:
    """Mix chunks that all versions share, that recur after garbage collection, and that are unique."""
    chunks = []
    for offset in range(0, size, CHUNK_BYTES):
        revisions = ["shared", "shared", key.generation % 5, key.format()]
        revision = random.Random(f"{key.format()} {path} {offset}").choice(revisions)
        generator = create_generator(key.dataset, path, offset, revision)
        chunks.append(generator.bytes(min(CHUNK_BYTES, size - offset)))
    return b"".join(chunks)


def generate_spike_times(key: TreeKey, subject: str) -> bytes:
    generator = create_generator(key.dataset, subject, key.generation // 4)
    output = io.BytesIO()
    np.save(output, np.sort(generator.integers(0, key.recording_bytes // ROW_BYTES, 600)).astype("<i8"))
    return output.getvalue()


@lru_cache(maxsize=2)
def generate_tree(key: TreeKey) -> dict[str, File]:
    sizes = {f"small/{index % 5}/é {index}.txt": index * 37 % 2300 for index in range(SMALL_FILE_COUNT)}
    for index, subject in enumerate(SUBJECTS):
        sizes[f"{subject}/recording.bin"] = key.recording_bytes + index * 70001
    sizes[EVENTS_PATH] = key.recording_bytes // 2 + 4321
    if key.dataset.startswith(LARGE_DATASET_PREFIX):
        sizes |= {f"channels/{index:02}.dat": key.recording_bytes // 12 for index in range(CHANNEL_COUNT)}
        sizes |= dict.fromkeys(FRAME_PATHS, key.recording_bytes // 1000)
    contents = {path: generate_content(key, path, size) for path, size in sizes.items()}
    contents |= {f"{subject}/spike_times.npy": generate_spike_times(key, subject) for subject in SUBJECTS}
    if key.dataset.startswith(LARGE_DATASET_PREFIX):
        contents[FRAME_TABLE_PATH] = "\n".join(
            create_generator(key.format()).permutation(FRAME_PATHS)
        ).encode()
    contents["unique.bin"] = create_generator(key.format()).bytes(300_000)
    contents[f"notes-{key.generation % 3}/notes.txt"] = b"added or removed between versions"
    contents[IDENTITY_PATH] = key.format().encode()
    files = {}
    for path, content in contents.items():
        checksum = zlib.crc32(content)
        files[path] = File(content, (0o644, 0o755, 0o640)[checksum % 3], 1_600_000_000 * 10**9 + checksum)
    return files


def write_tree(key: TreeKey, directory: Path) -> None:
    (directory / EMPTY_DIRECTORY).mkdir(parents=True)
    for relative_path, file in generate_tree(key).items():
        path = directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(file.content)
        path.chmod(file.mode)
        os.utime(path, ns=(file.modification_time_ns, file.modification_time_ns))
    for parent, _, _ in os.walk(directory):  # Equal keys give equal manifests, on every host.
        os.chmod(parent, DIRECTORY_MODE)
        os.utime(parent, (1_600_000_000, 1_600_000_000))


def list_directory(files: dict[str, File], directory: str) -> list[str]:
    prefix = f"{directory}/" if directory else ""
    paths = [*files, EMPTY_DIRECTORY]
    return sorted({path.removeprefix(prefix).split("/")[0] for path in paths if path.startswith(prefix)})
