"""Formats a run's values for the terminal and the page."""

import shlex
import time
from collections.abc import Sequence

import click


def escape_unprintable(text: str) -> str:
    """Control characters could move a terminal's cursor, or reorder the text around them."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def format_command(command: Sequence[str]) -> str:
    return escape_unprintable(shlex.join(command).replace("'{data}'", "{data}"))


def format_path(path: bytes) -> str:
    return escape_unprintable(path.decode(errors="backslashreplace"))


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.1f} {unit}"
    return f"{seconds:.2f} s" if seconds < 10 else f"{seconds:.1f} s"


def format_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))


def format_share(part: float, total: float) -> str:
    return f"{min(part / total, 1):.1%}" if total else "0%"


def print_fields(fields: Sequence[tuple[str, str | None]]) -> None:
    """Print a line for each name that has a value."""
    width = max(len(name) for name, _ in fields)
    for name, value in fields:
        if value:
            click.echo(f"{name:{width}}  {escape_unprintable(value)}")
