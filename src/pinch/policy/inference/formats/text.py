"""Delimited text: TSV, CSV, and lists of numbers."""

import csv
import io
import itertools
import math
import re
from collections.abc import Iterator
from functools import partial

import numpy as np

from pinch.policy.inference.columns import (
    MAX_FIELD_COUNT,
    MIN_ROW_COUNT,
    Array,
    Column,
    normalize_values,
    slice_rows,
)
from pinch.policy.inference.formats.base import Decoder
from pinch.policy.inference.source import Source

MAX_TEXT_BYTES = 2 << 20
BATCH_ROWS = 1024
SAMPLE_ROWS = 64  # They determine the delimiter and the numeric columns.
MISSING_VALUES = frozenset({"", "n/a", "NA", "N/A", "None", "null"})


class TextDecoder(Decoder):
    """Decodes the rows in the first MAX_TEXT_BYTES."""

    def __init__(self, source: Source, path: str, size: int) -> None:
        super().__init__(path, size)
        data = source.read(path, 0, MAX_TEXT_BYTES)
        rows = iterate_rows(data if size <= MAX_TEXT_BYTES else data[: data.rfind(b"\n")])
        sample = [row[:MAX_FIELD_COUNT] for row in itertools.islice(rows, SAMPLE_ROWS)]
        names, header_count = parse_header(sample)
        rows = itertools.chain(sample[header_count:], rows)
        parts: list[list[Array]] = [[] for _ in names]
        while batch := list(itertools.islice(rows, BATCH_ROWS)):
            for index, part in enumerate(parts):
                part.append(parse_values([row[index] if index < len(row) else "" for row in batch]))
        self._columns = []
        for name, part in zip(names, parts, strict=True):
            is_numeric = all(values.dtype.kind == "f" for values in part)
            if sum(map(len, part)) >= MIN_ROW_COUNT:
                values = np.concatenate(part if is_numeric else [values.astype("S") for values in part])
                self._columns.append(Column(path, name, len(values), is_numeric, partial(slice_rows, values)))

    def get_columns(self) -> list[Column]:
        return self._columns


def iterate_rows(data: bytes) -> Iterator[list[str]]:
    lines = io.TextIOWrapper(io.BytesIO(data), "utf-8-sig", "replace", newline="")
    content = (line for line in lines if line.strip() and not line.startswith("#"))
    sample = list(itertools.islice(content, SAMPLE_ROWS))
    delimiter = detect_delimiter(sample)
    return csv.reader(itertools.chain(sample, content), delimiter=delimiter, skipinitialspace=True)


def detect_delimiter(lines: list[str]) -> str:
    """Commas are decimal if the header has none, and each is the only one in a number."""
    text_without_decimals = re.sub(r"(?<!\S)-?\d+,\d+(?!\S)", "", "".join(lines))
    candidates = "\t;," if "," in lines[0] or "," in text_without_decimals else "\t;"
    return next((item for item in candidates if 2 * sum(item in line for line in lines) > len(lines)), " ")


def parse_header(rows: list[list[str]]) -> tuple[list[str], int]:
    """Return the column names, and the number of title, name and unit rows at the start of `rows`."""
    width = max(map(len, rows[len(rows) // 2 :]))
    is_numeric = np.array([list(map(is_number, (row + [""] * width)[:width])) for row in rows])
    is_present = np.array(
        [[text not in MISSING_VALUES for text in (row + [""] * width)[:width]] for row in rows]
    )
    is_numeric_column = is_numeric[len(rows) // 2 :].all(axis=0)
    is_data = is_numeric[:, is_numeric_column].all(axis=1) & is_present[:, is_numeric_column].any(axis=1)
    name_index = int(is_present[:, -1].argmax())
    header_count = int(is_data.argmax()) if is_data.mean() > 1 / 4 else name_index + 1
    return rows[name_index] if name_index < header_count else list(map(str, range(width))), header_count


def is_number(text: str) -> bool:
    return parse_values([text]).dtype.kind == "f"


def parse_values(texts: list[str]) -> Array:
    try:
        return np.array(
            [math.nan if text in MISSING_VALUES else float(text.replace(",", ".")) for text in texts]
        )
    except ValueError:
        return normalize_values(np.array(texts, object))
