"""Files of one directory whose names differ only in numbers, such as chunks, are a series."""

import os
import re

NUMBER_PATTERN = re.compile(rb"\d+")


def get_series_template(path: bytes) -> bytes:
    """Return `path` with a null byte, which no name has, for each number in its last component."""
    directory, name = os.path.split(path)
    return os.path.join(directory, NUMBER_PATTERN.sub(b"\0", name))


def get_series_numbers(path: bytes) -> list[int]:
    return list(map(int, NUMBER_PATTERN.findall(os.path.basename(path))))
