"""The list of --files-from."""

import os

from pinch.common.config_file import read_configuration_file
from pinch.common.errors import UsageError
from pinch.tools.publisher.exclusions import iterate_ancestors


def read_file_list(list_path: str) -> set[bytes]:
    """Return the paths that `list_path` names, one on a line. `-` is standard input.

    A line that ends with a slash, as `rclone lsf -R` prints, must be a directory above one of the files.
    """
    try:
        text = read_configuration_file("/dev/stdin" if list_path == "-" else list_path)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot read --files-from {list_path} as UTF-8 or UTF-16: {error}") from None
    paths: set[bytes] = set()
    directories: dict[bytes, int] = {}  # The line number of each.
    for line_number, line in enumerate(text.encode().splitlines(), 1):
        if not line.strip() or line in (b".", b"./"):
            continue
        path = line.removeprefix(b"./").removesuffix(b"/")
        if b"\0" in path or not {b"", b".", b".."}.isdisjoint(path.split(b"/")):
            raise UsageError(
                f"line {line_number} of --files-from {list_path} is invalid: expected a path relative to "
                "SOURCE, such as sub-01/raw.bin, and neither a URL nor an absolute path"
            )
        if line.endswith(b"/"):
            directories[path] = line_number
        else:
            paths.add(path)
    parents = {parent for path in set(map(os.path.dirname, paths)) for parent in iterate_ancestors(path)}
    if directory := min(directories.keys() - parents, default=None):
        raise UsageError(
            f"line {directories[directory]} of --files-from {list_path} is the directory "
            f"{directory.decode()!r}, but no line names a file in it: add its files, or remove the line"
        )
    if not paths:
        raise UsageError(f"--files-from {list_path} names no file")
    return paths
