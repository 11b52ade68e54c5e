"""Gives a placeholder a path that is safe in any quoting (journal/command-line.md)."""

import contextlib
import os
import re

from pinch.common.errors import UsageError
from pinch.model.digest import create_chunk_reference
from pinch.worker.mount.sentinel import create_own_directory
from pinch.worker.reports.history import get_history_directory
from pinch.worker.run.placeholder import SPECIAL_CHARACTER


def create_safe_path(path: str) -> str:
    """Replace the ancestors of `path` that have a SPECIAL_CHARACTER by a symlink. Raises UsageError.

    The last name stays, since `find`, `rm` and `cp` treat a symlink unlike its directory. The symlink is
    permanent and named after its target, since results may store the path.
    """
    if not (match := re.match(rf"(?s)(.*{SPECIAL_CHARACTER}[^/]*)/", path)):
        return path
    target = match[1]
    name = create_chunk_reference(os.fsencode(target)).digest[:8].hex()
    # A home directory is often shared with the other machines of a job.
    for parent in (f"{os.path.dirname(get_history_directory())}/links", f"/tmp/pinch-links-{os.geteuid()}"):
        if os.path.isabs(parent) and not re.search(SPECIAL_CHARACTER, parent):
            with contextlib.suppress(OSError):
                create_own_directory(parent, 0o711)
                with contextlib.suppress(FileExistsError):
                    os.symlink(target, f"{parent}/{name}")
                if os.readlink(f"{parent}/{name}") == target:
                    return f"{parent}/{name}{path.removeprefix(target)}"
    raise UsageError(
        f"{path!r} has spaces or special characters that need quoting, and no symlink to it can be created: "
        "set XDG_STATE_HOME to a writable directory whose path has none"
    )
