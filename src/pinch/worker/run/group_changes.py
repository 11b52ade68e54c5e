"""Refuses a command that would read a mount under another group ID, to which the kernel shows no files."""

import contextlib
import grp
import os
import re

from pinch.common.errors import UsageError
from pinch.worker.mount.mountpoint import allows_other_groups

# The group, and the command: the rest of the line for `sg`, and the rest of the input for `newgrp`.
GROUP_COMMANDS = (rb"\bsg +(?:- +)?([\w.-]+) ((?:\\\n|.)*)", rb"(?s)\bnewgrp +(?:- +)?([\w.-]+)(.*)")


def check_group_changes(command: list[str], program: bytes, mount_directories: list[str]) -> None:
    """Raise UsageError if `command`, or the text of its `program`, gives `sg` or `newgrp` a mount's path."""
    text = b" ".join(map(os.fsencode, command)) + b"\n" + re.sub(rb"(?m)^[ \t]*#.*", b"", program)
    for pattern in GROUP_COMMANDS:
        for group_name, inner_command in re.findall(pattern, text):
            for directory in mount_directories if is_other_group(os.fsdecode(group_name)) else ():
                uses_mount = os.fsencode(directory) in inner_command or b"PINCH_DATA" in inner_command
                if uses_mount and not allows_other_groups(directory):
                    raise UsageError(
                        f"a process that `sg` or `newgrp` starts would find no files in {directory}, since "
                        "FUSE admits only the group ID that has mounted it. Change the group first: "
                        f"sg {os.fsdecode(group_name)} -c 'pinch run ...'"
                    )


def is_other_group(name: str) -> bool:
    with contextlib.suppress(KeyError):
        return grp.getgrnam(name).gr_gid != os.getgid()
    return False
