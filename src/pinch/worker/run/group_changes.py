"""Refuses a command that would read a mount under another group ID, to which the kernel shows no files."""

import contextlib
import grp
import itertools
import os
import re
import shlex

from pinch.common.errors import UsageError
from pinch.worker.mount.mountpoint import allows_other_groups

SHELL_WORD = rb"""(?:'[^']*+'|"(?:\\.|[^"\\])*+"|\\.|[^\s'"\\;&|<>()])++"""
# Comments, the arguments of `echo` and quoted words are consumed whole, so no command is found in them.
SHELL_TOKEN = rb"""(?msx)
    \#[^\n]*
    | (?:echo|printf) (?:[ \t]+%(word)b)++
    | (?:/[\w/]*/)? (?:sg|newgrp) [ ]+ (?:-[ ]+)? ["']?(?P<group>[\w.-]+)["']?
      (?P<command>
        (?:[ \t]+%(word)b)*+
        (?: [ \t]*<<<[ \t]*%(word)b | [ \t]*<<-?[ \t]*["'\\]?(?P<delimiter>\w+).*?^\t*(?P=delimiter)$ )?
      )
    | %(word)b
""" % {b"word": SHELL_WORD}


def check_group_changes(command: list[str], program: bytes, mount_directories: list[str]) -> None:
    """Raise UsageError if `command`, or the text of its `program`, gives `sg` or `newgrp` a mount's path."""
    inline_scripts = [word for option, word in itertools.pairwise(command) if re.fullmatch(r"-\w*c", option)]
    for text in (*map(os.fsencode, [shlex.join(command), *inline_scripts]), program):
        for group_name, inner_command in find_group_commands(text):
            for directory in mount_directories if is_other_group(group_name) else ():
                uses_mount = os.fsencode(directory) in inner_command or b"PINCH_DATA" in inner_command
                if uses_mount and not allows_other_groups(directory):
                    raise UsageError(
                        f"a process that `sg` or `newgrp` starts would find no files in {directory}, since "
                        "FUSE admits only the group ID that has mounted it. Change the group first: "
                        f"sg {group_name} -c 'pinch run ...'"
                    )


def find_group_commands(text: bytes) -> list[tuple[str, bytes]]:
    """Return the group, and the arguments and inline input, of each `sg` or `newgrp` in shell code."""
    if b"sg " not in text and b"newgrp " not in text:  # Compiling the pattern would delay each run.
        return []
    matches = re.finditer(SHELL_TOKEN, text)
    return [(os.fsdecode(match["group"]), match["command"]) for match in matches if match["group"]]


def is_other_group(name: str) -> bool:
    with contextlib.suppress(KeyError):
        return grp.getgrnam(name).gr_gid != os.getgid()
    return False
