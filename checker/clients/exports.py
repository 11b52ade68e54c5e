"""Exports, verifies and compares versions."""

import os
import random
import shutil
import tempfile
from pathlib import Path

from checker.load import Load
from checker.writes import describe_tree


def flip_bit(path: Path, generator: random.Random) -> None:
    """Change the content of `path`, and keep its size and modification time."""
    status, content = path.stat(), bytearray(path.read_bytes())
    content[generator.randrange(len(content))] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def inspect_version(load: Load, generator: random.Random) -> None:
    directory = Path(tempfile.mkdtemp(prefix="export-", dir=load.work_directory))
    other_version, version = generator.choices(load.versions[-4:], k=2)

    def call_recorded(command: str, *arguments: object, kill_after: float | None = None) -> int:
        result = load.pinch.call(command, *arguments, "--json", kill_after=kill_after)
        versions = [argument for argument in arguments if argument in (version, other_version)]
        entries = describe_tree(directory) if directory in arguments else None
        return load.history.append(command, versions=versions, entries=entries, **result)["status"]

    call_recorded("diff", other_version, version)
    call_recorded("verify", version)
    local_arguments = (version, directory, "--processes", 2)
    call_recorded("export", *local_arguments, kill_after=generator.uniform(0.3, 1.2))
    if call_recorded("export", *local_arguments) == 0:
        call_recorded("verify", *local_arguments)
        flip_bit(generator.choice(sorted(directory.rglob("*.bin"))), generator)
        call_recorded("verify", *local_arguments)
        call_recorded("export", *local_arguments, "--delete")
    shutil.rmtree(directory)
