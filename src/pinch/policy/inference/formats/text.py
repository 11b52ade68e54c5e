"""Delimited text: TSV, CSV, and lists of numbers."""

import csv
import io
import itertools
import math
from collections.abc import Iterator
from functools import partial

import numpy as np

from pinch.policy.inference.columns import MAX_FIELD_COUNT, MIN_ROW_COUNT, Array, Column, normalize_values
from pinch.policy.inference.formats.base import Decoder
from pinch.policy.inference.source import Source

MAX_TEXT_BYTES = 2 << 20
BATCH_ROWS = 1024
MISSING_VALUES = frozenset({"", "n/a", "NA", "N/A", "None", "null"})


class TextDecoder(Decoder):
    """Decodes the rows in the first MAX_TEXT_BYTES."""

    def __init__(self, source: Source, path: str, size: int) -> None:
        super().__init__(path, size)
        data = source.read(path, 0, MAX_TEXT_BYTES)
        rows = iterate_rows(data if size <= MAX_TEXT_BYTES else data[: data.rfind(b"\n")])
        first_row = next(rows)[:MAX_FIELD_COUNT]
        names = first_row
        if parse_values(first_row).dtype.kind == "f":
            names = [str(index) for index in range(len(first_row))]
            rows = itertools.chain([first_row], rows)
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
    first_line = next(content)
    delimiter = max(" \t,;", key=lambda character: (character != " ") * first_line.count(character))
    return csv.reader(itertools.chain([first_line], content), delimiter=delimiter, skipinitialspace=True)


def parse_values(texts: list[str]) -> Array:
    try:
        return np.array([math.nan if text in MISSING_VALUES else float(text) for text in texts])
    except ValueError:
        return normalize_values(np.array(texts, object))


def slice_rows(values: Array, start: int, stop: int) -> Array:
    return values[start:stop]
