"""Source trees, as dictionaries from relative path to content."""

import os
import random
from pathlib import Path


def create_random_bytes(size, seed):
    return random.Random(seed).randbytes(size)


def create_random_files(file_count, size, seed):
    return {f"file-{index:05}": create_random_bytes(size, f"{seed}/{index}") for index in range(file_count)}


def write_tree(directory, files):
    """Write `files` below `directory` and return it. A content of None creates a directory."""
    directory.mkdir(parents=True, exist_ok=True)
    for name, content in files.items():
        path = Path(directory, os.fsdecode(name))
        (path if content is None else path.parent).mkdir(parents=True, exist_ok=True)
        if content is not None:
            path.write_bytes(content)
    return directory
