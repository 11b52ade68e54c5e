"""Tables, paths and JSON in a command's output."""

import json
import os
import sys
from collections.abc import Iterable, Mapping, Sequence

import click
import msgspec


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [headings, *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        click.echo("  ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)).rstrip())


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)))


def quote_path(path: bytes) -> str:
    """Quote a path that has control characters or is not valid text, so that it stays on its line."""
    text = os.fsdecode(path) or "."
    return text if text.isprintable() and text[0] not in "'\"" else repr(text)


def summarize_paths(paths: Sequence[bytes]) -> str:
    return quote_path(paths[0]) + (f" and {len(paths) - 1} more" if len(paths) > 1 else "")


class RecordPrinter:
    """Prints a list as it is produced: as lines, or as the array `name` of one JSON object."""

    def __init__(self, name: str, as_json: bool) -> None:
        self._as_json = as_json
        self._head = f'{{"{name}": ['
        self._is_empty = True

    def print_record(self, line: str, record: Mapping[str, object]) -> None:
        if self._as_json:
            # Unlike msgspec, json escapes the surrogates that stand for a path's invalid bytes.
            sys.stdout.write(f"{self._head if self._is_empty else ','}\n{json.dumps(record)}")
        else:
            sys.stdout.write(f"{line}\n")
        self._is_empty = False

    def start_next_list(self, name: str) -> None:
        """End the current array, and put further records into another of the same object."""
        self._head = f'{self._head if self._is_empty else ""}\n], "{name}": ['
        self._is_empty = True

    def print_summary(self, message: str, fields: Mapping[str, object]) -> None:
        if self._as_json:
            sys.stdout.write(f"{self._head if self._is_empty else ''}\n], {json.dumps(fields)[1:]}\n")
        sys.stdout.flush()
        click.echo(f"pinch: {message}", err=True)


def print_resolution(reference: str, label: str) -> None:
    """Say on standard error which version a name or a tag has been resolved to."""
    if reference != label:
        click.echo(f"pinch: {reference} is {label}", err=True)
