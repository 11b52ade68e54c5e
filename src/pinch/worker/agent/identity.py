"""The hashes by which a run finds the traces of similar runs. They reveal no argument."""

import os
import re

from blake3 import blake3

from pinch.model.protocol import TraceQuery
from pinch.worker.ipc.mount_root import is_version_path

KEY_BYTES = 12
MAX_KEY_COUNT = 64
MAX_PROGRAM_BYTES = 1 << 20
# These take the program as an argument.
LAUNCHER_PATTERN = re.compile(
    r"(i?python|pypy|bash|sh|env|uv|run|time|nice|julia|octave|Rscript|node|perl)[\d.]*"
)


def create_key(*parts: bytes) -> bytes:
    return blake3(b"\0".join(parts), derive_key_context="pinch trace key, format 1").digest(KEY_BYTES)


def create_trace_query(command: list[str]) -> TraceQuery:
    program = find_program(command)
    code = read_program(command)
    name = os.fsencode(os.path.basename(program))
    # The same script may be in another directory, and run by another interpreter, on the next worker.
    arguments = [os.fsencode(argument) for argument in command[command.index(program) + 1 :]]
    return TraceQuery(
        command_key=create_key(name, code, *arguments),
        program_key=create_key(name),
        argument_keys=[create_key(name, argument) for argument in arguments[:MAX_KEY_COUNT]],
    )


def read_program(command: list[str]) -> bytes:
    """Return the start of the script that the command runs, if it names one."""
    program = find_program(command)
    if is_version_path(program) or not (os.path.isfile(program) and os.access(program, os.R_OK)):
        return b""
    with open(program, "rb") as file:
        return file.read(MAX_PROGRAM_BYTES)


def find_program(command: list[str]) -> str:
    for word in command:
        if word == "-c":
            break
        is_option = word.startswith("-") or re.match(r"\w+=", word)
        if not is_option and not LAUNCHER_PATTERN.fullmatch(os.path.basename(word)):
            return word
    return command[0]
