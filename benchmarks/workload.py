"""What each run reads, independent of any system: bytes, share of the chunks, and Belady's bytes."""

import heapq
import json
import math
import subprocess
import sys
import tempfile
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.mix import MIB, Run, build_environment

CHUNK_BYTES = 4 * MIB
BLOCK_BYTES = 64 * 1024


@dataclass(frozen=True)
class Workload:
    digest: str | None  # If it is None, each timed local run gives the expected digest.
    read_count: int
    bytes_read: int
    chunk_share: float
    belady_bytes: int
    paths: list[str]


def parse_digest(output: str) -> str | None:
    """Return the digest that an analysis printed as its last line."""
    words = output.split()
    return words[-1] if words[-2:-1] == ["digest"] else None


def find_belady_misses(accesses: Sequence[Hashable], capacity: int) -> list[Hashable]:
    """Return the misses of a cache of capacity entries that evicts the farthest next use."""
    next_uses, upcoming = [0] * len(accesses), {}
    for index in reversed(range(len(accesses))):
        next_uses[index] = upcoming.get(accesses[index], len(accesses))
        upcoming[accesses[index]] = index
    resident, heap, misses = set(), [], []
    for index, key in enumerate(accesses):
        if key not in resident:
            misses.append(key)
            if len(resident) == capacity:
                # Superseded entries name past uses, so the entry of a resident key always precedes them.
                resident.remove(accesses[heapq.heappop(heap)[1]])
            resident.add(key)
        heapq.heappush(heap, (-next_uses[index], index))
    return misses


def characterize_run(run: Run, version_directory: Path, budget_bytes: int) -> Workload:
    """Execute the run once through logging handles on the local copy."""
    with tempfile.TemporaryDirectory() as directory:
        log_path = Path(directory) / "reads.jsonl"
        argument = json.dumps([str(version_directory), str(log_path)])
        location = f"python://benchmarks.access_log:LoggedHandles?{argument}"
        command = run.build_command(sys.executable, run.stage_script(Path(directory)), location)
        output = subprocess.check_output(command, env=build_environment(), text=True)
        reads = [json.loads(line) for line in log_path.read_text().splitlines()]
    sizes = {
        str(path.relative_to(version_directory)): path.stat().st_size
        for path in version_directory.rglob("*")
        if path.is_file()
    }
    blocks = [
        (path, block_offset)
        for path, offset, length in reads
        if length
        for block_offset in range(offset - offset % BLOCK_BYTES, offset + length, BLOCK_BYTES)
    ]
    chunk_count = sum(math.ceil(size / CHUNK_BYTES) for size in sizes.values())
    misses = find_belady_misses(blocks, budget_bytes // BLOCK_BYTES)
    return Workload(
        digest=parse_digest(output),
        read_count=len(reads),
        bytes_read=sum(length for _, _, length in reads),
        chunk_share=len({(path, offset // CHUNK_BYTES) for path, offset in blocks}) / chunk_count,
        belady_bytes=sum(min(BLOCK_BYTES, sizes[path] - offset) for path, offset in misses),
        paths=sorted({path for path, _ in blocks}),
    )
