"""Damages the files of a data directory without interpreting them."""

import contextlib
import os
import random
from dataclasses import dataclass
from pathlib import Path

DAMAGE_KINDS = ("flipped_bytes", "truncated_files", "misdirected_files")
MAXIMUM_FILE_BYTES = 70 << 20
# Damage in a smaller file, such as a manifest page, can make a node quarantine all damaged chunks before a
# worker has read one. The workers' verification of blocks is then not tested.
LARGE_FILE_BYTES = 1 << 20


@dataclass(frozen=True)
class DamagedFile:
    path: Path
    original_content: bytes
    damaged_content: bytes


def overwrite_file(path: Path, content: bytes) -> None:
    """Keep the modification time, as bit rot does."""
    with path.open("r+b", buffering=0) as file:
        status = os.fstat(file.fileno())
        file.write(content)
        file.truncate()
        os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))


def list_files(directory: Path) -> list[Path]:
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


def damage_files(
    directory: Path,
    kind: str,
    share: float,
    generator: random.Random,
    minimum_bytes: int = 1,
    limit_bytes: int = MAXIMUM_FILE_BYTES,
) -> list[DamagedFile]:
    """Apply `kind`, with probability `share`, to each file with `minimum_bytes` <= size < `limit_bytes`."""
    damaged_files, content_by_size = [], {}
    for path in list_files(directory):
        with contextlib.suppress(FileNotFoundError):
            if not path.is_file() or not minimum_bytes <= path.stat().st_size < limit_bytes:
                continue
            if generator.random() >= share or not (original := path.read_bytes()):
                continue
            content = bytearray(original)
            if kind == "flipped_bytes":
                for _ in range(1 + len(content) // 200_000):
                    content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
            elif kind == "truncated_files":
                del content[generator.randrange(len(content)) :]
            else:
                content = content_by_size.setdefault(len(original), original)
            if content != original:
                overwrite_file(path, content)
                damaged_files.append(DamagedFile(path, original, bytes(content)))
    return damaged_files


def restore_files(damaged_files: list[DamagedFile]) -> None:
    """Undo damage that the node has not noticed: with the next node's fault it would be a double fault."""
    for file in damaged_files:
        with contextlib.suppress(FileNotFoundError):
            if file.path.read_bytes() == file.damaged_content:
                overwrite_file(file.path, file.original_content)
