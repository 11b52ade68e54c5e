"""Parses and formats what users type and read: version references, paths, sizes and lists."""

import os
import posixpath
import re
from collections.abc import Sequence
from decimal import Decimal

from pinch.common.errors import UsageError
from pinch.model.symlinks import split_path

NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}"
LATEST_TAG = "latest"
DIGEST_PATTERN = "[0-9a-f]{64}"
DIGEST_PREFIX_PATTERN = r"(?!\d{1,18}\Z)[0-9a-f]{8,64}"  # A version number is none.
SIZE_PATTERN = re.compile(r"(\d+\.?\d*|\.\d+)\s*(?:([kmgtp])(ib?|b)?|b)?", re.IGNORECASE | re.ASCII)


def parse_reference(reference: str) -> tuple[str, str]:
    """Split NAME[@VERSION] into the dataset name and the version, which is empty for the latest."""
    match = re.fullmatch(f"({NAME_PATTERN})(?:@({NAME_PATTERN}))?", reference)
    if match is None:
        raise UsageError(
            f"invalid dataset reference {reference!r}: expected NAME or NAME@VERSION, each of up to 128 "
            "letters, digits, '.', '_' and '-', starting with a letter or digit"
        )
    return match[1], "" if match[2] in (None, LATEST_TAG) else match[2]


def is_immutable_version(version: str) -> bool:
    """Return whether `version` is a number or a whole manifest digest. A part of a digest may be a tag."""
    return version.isdigit() or bool(len(version) == 64 and re.fullmatch(DIGEST_PATTERN, version))


def parse_location(location: str) -> tuple[str, bytes]:
    """Split [pinch://]NAME[@VERSION][/PATH] into a valid reference and a path, in which `..` remains."""
    reference, _, path = location.removeprefix("pinch://").partition("/")
    parse_reference(reference)
    return reference, b"/".join(split_path(os.fsencode(path)))


def validate_tag(tag: str) -> str:
    if not re.fullmatch(NAME_PATTERN, tag) or is_immutable_version(tag) or tag == LATEST_TAG:
        raise UsageError(
            f"invalid tag {tag!r}: expected up to 128 letters, digits, '.', '_' and '-', starting with a "
            f"letter or digit, that are neither a number, a digest nor {LATEST_TAG!r}"
        )
    return tag


def normalize_path(path: str | bytes | os.PathLike[str]) -> bytes:
    """Return the manifest's form of `path`: relative to the version's root, which is empty."""
    return posixpath.normpath(b"/" + os.fsencode(path)).lstrip(b"/")


def encode_key(text: str) -> bytes:
    """Return the path that an S3 key or a URL names. Unlike a file name, it is UTF-8 in every locale."""
    return text.encode(errors="surrogateescape")


def decode_key(path: bytes) -> str:
    """The inverse of `encode_key`."""
    return path.decode(errors="surrogateescape")


def parse_size(text: str) -> int:
    """Return the bytes in a size. kB, MB, ... are powers of 1000; KiB, MiB, ... and k, m, ... of 1024."""
    match = SIZE_PATTERN.fullmatch(text.strip())
    if match is None:
        raise UsageError(f"invalid size {text!r}: expected a number and a unit, such as 128MiB or 1.5GB")
    number, prefix, suffix = match.groups("")
    base = 1000 if suffix.lower() == "b" else 1024
    size: int = int(Decimal(number) * base ** " kmgtp".index(prefix.lower() or " "))
    if size >= 1 << 63:
        raise UsageError(f"invalid size {text!r}: expected less than 8192PiB")
    return size


def format_size(size: float) -> str:
    for unit in ("B", "KiB", "MiB", "GiB"):
        if size < 1024:
            return f"{size:.4g} {unit}"
        size /= 1024
    return f"{size:.4g} TiB"


def format_list(items: Sequence[str], max_count: int = 5, separator: str = ", ") -> str:
    """Join the first max_count items, and count the others."""
    omitted_count = len(items) - max_count
    return separator.join(items[:max_count]) + (f" and {omitted_count} more" if omitted_count > 0 else "")
