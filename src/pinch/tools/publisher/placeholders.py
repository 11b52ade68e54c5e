"""Recognizes what other tools leave in place of content that is stored elsewhere."""

import contextlib
import os
import re
from collections.abc import Callable
from pathlib import Path

MAX_PLACEHOLDER_BYTES = 32 << 10  # git-annex's limit. Git LFS's is 1 KiB.
# The start of the content, and what the file then is.
POINTER_KINDS = {
    # An unlocked file, or a symlink that was checked out or copied as a regular file.
    rb"(?:[^\n\0 ]*[/\\])?annex[/\\]objects[/\\](?:[^\n\0]*[/\\])?[A-Z][A-Z0-9_]*(?:-[smSC]\d+)*--[^\n\0]*"
    rb"(?:\n[^\n]*/annex/[^\n]*)*\s*\Z": "a git-annex pointer: run `datalad get` or `git annex get`",
    rb"version https?://(?:git-lfs\.github\.com/spec/v1|hawser\.github\.com/spec/v1|git-media\.io/v/2)"
    rb"\s+(?:ext-\S+ \S+\s+)*oid ": "a Git LFS pointer: run `git lfs pull`",
    rb"#\$# git-fat [0-9a-f]{40}": "a git-fat pointer: run `git fat pull`",
    rb"# xet version 0\s": "a Xet pointer: download its content",
}
POINTER_PATTERN = re.compile(
    rb"(?:\xef\xbb\xbf)?\s*+(?:%b)" % b"|".join(b"(%b)" % pattern for pattern in POINTER_KINDS)
)
DVC_OUTPUT_PATTERN = re.compile(rb"(?m)^[- ] path: ['\"]?(.+?)['\"]?\r?$")
SUBMODULE_PATH_PATTERN = re.compile(rb'(?mi)^\s*path\s*=\s*"?(.+?)/?"?\s*$')
SUBMODULE_PROBLEM = (
    "it is a git submodule without its content: "
    "run `datalad get` or `git submodule update --init --recursive`, or pass --exclude"
)


def describe_placeholder(path: bytes, data: bytes, has_path: Callable[[bytes], bool]) -> str | None:
    """If the file with the content `data` is a placeholder, return its kind and the remedy.

    `has_path` tells whether the source has a path. Paths are relative to the source.
    """
    if len(data) > MAX_PLACEHOLDER_BYTES:
        return None
    if (match := POINTER_PATTERN.match(data)) and match.lastindex:
        return list(POINTER_KINDS.values())[match.lastindex - 1]
    if path.endswith(b".icloud") and data.startswith(b"bplist") and b"NSURLFileSizeKey" in data:
        return "an iCloud placeholder: download its content"
    if path.endswith((b".nextcloud", b".owncloud")) and data == b" ":
        return "a sync client's virtual file: download its content"
    if path.endswith(b".dvc") and (names := DVC_OUTPUT_PATTERN.findall(data.partition(b"outs:")[2])):
        paths = [path.removesuffix(b".dvc"), os.path.join(os.path.dirname(path), names[0])]
        if b"\0" not in data and not any(map(has_path, paths)):
            return "a DVC pointer to data that is absent: run `dvc pull`"
    return None


def is_git_submodule(local_path: bytes) -> bool:
    """Return whether the .gitmodules of a directory above `local_path` lists it."""
    path = Path(os.fsdecode(os.path.realpath(local_path)))
    for parent in path.parents:
        with contextlib.suppress(OSError):
            if (listing := parent / ".gitmodules").is_file():
                names = SUBMODULE_PATH_PATTERN.findall(listing.read_bytes())
                if bytes(path.relative_to(parent)) in names:
                    return True
    return False
