"""A mount namespace for one run, in which it can mount without fusermount3 (journal/private-mounts.md)."""

import contextlib
import os
from collections.abc import Callable

from pinch.common.errors import AdmissionError
from pinch.common.system.child import PROCESS_LIMIT_MESSAGE
from pinch.common.system.linux import MS_REC, MS_SLAVE, mount_file_system, unshare_namespaces
from pinch.common.system.procfs import read_process_file

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000


def enter_mount_namespace() -> None:
    """Move this single-threaded process to a namespace in which it may mount. Its mounts stay in there."""
    if b"CapEff:\t0000000000000000" in read_process_file(os.getpid(), "status"):
        user_id, group_id = os.geteuid(), os.getegid()
        unshare_namespaces(CLONE_NEWUSER | CLONE_NEWNS)
        for name, text in (
            ("setgroups", "deny"),
            ("uid_map", f"{user_id} {user_id} 1"),
            ("gid_map", f"{group_id} {group_id} 1"),
        ):
            with open(f"/proc/self/{name}", "wb") as file:
                file.write(text.encode())
    else:  # A user namespace would take this process's capabilities from the analysis.
        unshare_namespaces(CLONE_NEWNS)
    mount_file_system("", "/", MS_REC | MS_SLAVE)  # An automounter's mounts still arrive.


def find_error_in_fork(function: Callable[[], object]) -> str | None:
    """Try steps that cannot be undone. AppArmor lets a process enter a user namespace, but not use it."""
    read_end, write_end = os.pipe()
    try:
        pid = os.fork()
    except BlockingIOError:
        os.close(read_end)
        os.close(write_end)
        raise AdmissionError(PROCESS_LIMIT_MESSAGE) from None
    if not pid:
        try:
            function()
            os.write(write_end, b"\0")
        except OSError as error:
            os.write(write_end, str(error).encode(errors="backslashreplace"))
        finally:
            os._exit(0)
    os.close(write_end)
    with contextlib.suppress(ChildProcessError):  # An ignored SIGCHLD discards the exit status.
        os.waitpid(pid, 0)
    with open(read_end, "rb") as file:
        result = file.read()
    return None if result == b"\0" else result.decode() or "the process that tried it was killed"
