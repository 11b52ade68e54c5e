"""Durable and private files, and directory locks."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from pinch.common.errors import FormatError, UsageError
from pinch.model.digest import DIGEST_BYTES

T = TypeVar("T")


def sync_path(path: str | Path) -> None:
    """Make a file's content or a directory's entries durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_private_file(path: Path, data: bytes) -> None:
    """Replace `path` atomically and durably with a file that only its owner can read."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.unlink(missing_ok=True)  # It may be another user's file or symlink.
    with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        try:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        except OSError:
            with suppress(OSError):  # The caller needs the first error.
                temporary_path.unlink()
            raise
    temporary_path.replace(path)
    sync_path(path.parent)


def write_checked_file(path: Path, value: object) -> None:
    """Write a private file with a BLAKE3 digest, followed by `value` as MessagePack."""
    data = msgspec.msgpack.encode(value)
    write_private_file(path, blake3(data).digest() + data)


def read_checked_file(path: Path, value_type: type[T]) -> T:
    with path.open("rb") as file:
        digest, data = file.read(DIGEST_BYTES), file.read()
    if blake3(data).digest() != digest:
        raise FormatError(f"{path} is damaged, or is not a {value_type.__name__.lower()}: its digest differs")
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except msgspec.DecodeError as error:
        raise FormatError(f"{path} has an unsupported format: {error}") from None


@contextmanager
def report_file_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UsageError(f"cannot access {error.filename or 'a file'}: {error.strerror}") from None


@contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Create the directory if needed, and exclude other processes from it."""
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise UsageError(f"cannot use the directory {path}: {error.strerror}") from None
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UsageError(f"another pinch process is using {path}") from None
        yield
    finally:
        os.close(descriptor)
