"""Runs commands without root."""

import shlex
import sys
from pathlib import Path

NOBODY_ID = 65534
USER_ID = 54321  # It has no passwd entry, as in a container.
# The one capability lets the user read a checkout and an interpreter that are in root's home directory.
AS_NOBODY = [
    *("setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"),
    *("--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"),
]


def create_user_prefix(has_user_namespaces, capability=None):
    """Drop all privileges, in a mount namespace in which any user can reach the interpreter and checkout."""
    paths = [Path(path).resolve() for path in (sys.executable, sys.prefix, __file__)]
    closed_directories = {item for path in paths for item in path.parents if not item.stat().st_mode & 1}
    lines = ["set -e", "mount -t tmpfs none /mnt"]
    for index, directory in enumerate(map(shlex.quote, map(str, sorted(closed_directories)))):
        lines.append(f"mkdir -m 755 /mnt/{index}")
        lines.append(f"mount -t overlay -o lowerdir=/mnt/{index}:{directory} none {directory}")
    user_id = USER_ID if has_user_namespaces else NOBODY_ID  # fusermount3 needs a passwd entry.
    options = f"--inh-caps=+{capability} --ambient-caps=+{capability}" if capability else ""
    command = f'setpriv --reuid={user_id} --regid={user_id} --clear-groups {options} "$@"'
    if not has_user_namespaces:  # The kernel refuses them in a chroot.
        lines += ["mkdir /mnt/root", "mount --rbind / /mnt/root"]
        command = f'unshare --root=/mnt/root --wd="$PWD" {command}'
    return ["unshare", "--mount", "sh", "-c", "\n".join([*lines, f"exec {command}"]), "sh"]
