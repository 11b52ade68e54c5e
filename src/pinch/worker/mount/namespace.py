"""A mount namespace for one run, in which it can mount without fusermount3 (journal/private-mounts.md)."""

import contextlib
import fcntl
import os
import resource
from collections.abc import Callable

from pinch.common.errors import AdmissionError
from pinch.common.system.child import PROCESS_LIMIT_MESSAGE
from pinch.common.system.linux import MS_REC, MS_SLAVE, join_namespace, mount_file_system, unshare_namespaces
from pinch.common.system.procfs import read_process_file, read_process_status

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_SYS_ADMIN = 1, 2, 21
# The kernel charges all members of a user namespace against its creator's values of these.
NAMESPACE_LIMITS = (
    resource.RLIMIT_NPROC,
    resource.RLIMIT_MEMLOCK,
    resource.RLIMIT_SIGPENDING,
    resource.RLIMIT_MSGQUEUE,
)


def needs_user_namespace() -> bool:
    """That takes the capabilities from the analysis. Without those for files, it could find some absent."""
    capabilities = int(read_process_file(os.getpid(), "status").partition(b"CapEff:")[2].split()[0], 16)
    return not any(capabilities >> bit & 1 for bit in (CAP_SYS_ADMIN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH))


def enter_mount_namespace(registry_directory: str | None = None) -> None:
    """Move this single-threaded process to a namespace in which it may mount. Its mounts stay in there.

    The processes that pass one `registry_directory` share their user namespace, if they need one.
    """
    if needs_user_namespace():
        if registry_directory:
            enter_shared_user_namespace(registry_directory)
        else:
            create_user_namespace()
    unshare_namespaces(CLONE_NEWNS)
    mount_file_system("", "/", MS_REC | MS_SLAVE)  # An automounter's mounts still arrive.


def create_user_namespace() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    unshare_namespaces(CLONE_NEWUSER)
    for name, text in (
        ("setgroups", "deny"),
        ("uid_map", f"{user_id} {user_id} 1"),
        ("gid_map", f"{group_id} {group_id} 1"),
    ):
        with open(f"/proc/self/{name}", "wb") as file:
            file.write(text.encode())


def enter_shared_user_namespace(registry_directory: str) -> None:
    """The kernel denies a process the memory and descriptors of one in a sibling, which MPI's ranks need.

    Each member has an empty file that is named after its process ID and its start time.
    """
    inodes = (os.stat(f"/proc/self/ns/{kind}").st_ino for kind in ("user", "pid"))
    limits = (resource.getrlimit(kind)[0] for kind in NAMESPACE_LIMITS)
    directory = f"{registry_directory}/{'_'.join(map(str, (*inodes, os.getegid(), *limits)))}"
    os.makedirs(directory, 0o700, exist_ok=True)
    lock = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        is_member = False
        for name in os.listdir(lock):
            if name != get_member_name(pid := int(name.partition("-")[0])):
                with contextlib.suppress(FileNotFoundError):  # The lock does not bind other machines.
                    os.unlink(f"{directory}/{name}")
            elif not is_member:
                with contextlib.suppress(OSError), open(f"/proc/{pid}/ns/user", "rb") as file:
                    join_namespace(file.fileno())
                    is_member = True
        if not is_member:
            create_user_namespace()
        with contextlib.suppress(OSError):  # A full disk must not refuse a run that may need no other.
            os.mknod(f"{directory}/{get_member_name(os.getpid())}", 0o600)
    finally:
        os.close(lock)


def get_member_name(pid: int) -> str:
    return f"{pid}-{read_process_status(pid).start_ticks}"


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
