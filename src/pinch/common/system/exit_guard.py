"""Makes the kernel refuse this process an exit status of 0 (journal/unreported-failures.md)."""

import os
import resource
import struct

# By machine: the audit architecture, and the numbers of exit_group and seccomp.
SYSTEM_CALLS = {"x86_64": (0xC000003E, 231, 317), "aarch64": (0xC00000B7, 94, 277)}
PR_SET_NO_NEW_PRIVS = 38
SECCOMP_SET_MODE_FILTER = SECCOMP_FILTER_FLAG_TSYNC = 1
SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW = 0x80000000, 0x7FFF0000
LOAD_WORD, JUMP_IF_EQUAL, JUMP_IF_ANY_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
NUMBER_OFFSET, ARCHITECTURE_OFFSET, STATUS_OFFSET = 0, 4, 16  # In struct seccomp_data.


def forbid_successful_exit() -> bool:
    """From now on, an exit with status 0 is reported as a death by SIGSYS. Return whether that succeeded.

    The seccomp filter applies to all threads, survives exec, and is inherited by processes started later.
    """
    if os.uname().machine not in SYSTEM_CALLS or struct.calcsize("P") != 8:
        return False
    architecture, exit_number, seccomp_number = SYSTEM_CALLS[os.uname().machine]
    try:
        import ctypes
    except (ImportError, OSError):  # No descriptor may be free.
        return False
    # The operation, how many instructions to skip if true and if false, and the operand.
    instructions = [
        (LOAD_WORD, 0, 0, ARCHITECTURE_OFFSET),
        (JUMP_IF_EQUAL, 0, 5, architecture),
        (LOAD_WORD, 0, 0, NUMBER_OFFSET),
        (JUMP_IF_EQUAL, 0, 3, exit_number),
        (LOAD_WORD, 0, 0, STATUS_OFFSET),
        (JUMP_IF_ANY_BIT, 1, 0, 0xFF),
        (RETURN, 0, 0, SECCOMP_RET_KILL_PROCESS),
        (RETURN, 0, 0, SECCOMP_RET_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    # A limit of 1 byte also prevents a core dump into a pipe.
    max_core_bytes = resource.getrlimit(resource.RLIMIT_CORE)[1]
    resource.setrlimit(resource.RLIMIT_CORE, (int(max_core_bytes != 0), max_core_bytes))
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    arguments = map(ctypes.c_long, (seccomp_number, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC))
    return bool(libc.syscall(*arguments, program) == 0)
