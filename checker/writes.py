"""A seeded sequence of file system operations, for the mount and for a local copy alike."""

import errno
import mmap
import os
import random
import shutil
import stat
import zlib
from collections.abc import Iterator
from pathlib import Path

STEP_COUNT = 60
EARLIEST_CURRENT_TIME_NS = 1_700_000_000 * 10**9  # Published and explicitly set times are earlier.
OPERATIONS = (
    *("write", "write", "write", "append", "truncate", "rewrite", "map", "read", "read", "copy", "create"),
    *("shrink_and_extend", "rename", "replace", "unlink", "write_unlinked", "chmod", "utime", "symlink"),
    *("mkdir", "rmdir", "rename_directory", "replace_directory", "recreate_directory"),
)


def describe_tree(root: Path) -> dict[str, list]:
    """Return the type, mode, size, time and checksum of each entry. Times of writes are omitted."""
    entries = {}
    for path in sorted(root.rglob("*")):
        status = path.lstat()
        entry = entries[str(path.relative_to(root))] = [stat.filemode(status.st_mode)]
        if path.is_symlink():
            entry.append(os.readlink(path))
        elif path.is_file():
            time_ns = status.st_mtime_ns if status.st_mtime_ns < EARLIEST_CURRENT_TIME_NS else None
            entry += [status.st_size, time_ns, zlib.crc32(path.read_bytes())]
    return entries


def access_file(name: str, path: Path, generator: random.Random) -> object:
    data = generator.randbytes(generator.choice([1, 100, 4096, 70_000, 1_200_000]))
    with path.open({"append": "a+b", "rewrite": "w+b", "create": "x+b"}.get(name, "r+b")) as file:
        size = os.fstat(file.fileno()).st_size
        offset = generator.randrange(size + size // 8 + 1)
        if name == "write_unlinked":
            path.unlink()
        if name in ("truncate", "shrink_and_extend"):
            file.truncate(offset)
            file.truncate(offset if name == "truncate" else size)
        elif name == "map" and offset < size:
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[offset : offset + len(data)] = data[: size - offset]
            os.utime(path)  # When a mapped write updates the time is unspecified.
        elif name != "read":
            file.seek(offset)
            file.write(data)
        file.seek(max(0, offset - 70_000))
        return zlib.crc32(file.read(len(data) + 140_000))


def apply_operation(name: str, root: Path, generator: random.Random) -> object:
    directories, files = [], []
    for parent, directory_names, file_names in os.walk(root):
        directories += [Path(parent, name) for name in directory_names]
        files += [Path(parent, name) for name in file_names if not name.endswith(("identity.txt", ".link"))]
    large_files = [path for path in files if path.suffix in (".bin", ".csv")]
    large_share = (
        0.1 if name in ("rewrite", "write_unlinked") else 0.6
    )  # These two discard the file's content.
    path = generator.choice(
        sorted(large_files if large_files and generator.random() < large_share else files)
    )
    directory, other_directory = generator.choices(sorted(directories), k=2)
    new_path = other_directory / f"new-{generator.randrange(30)}{path.suffix}"
    match name:
        case "create":
            return access_file(name, new_path, generator)
        case "copy":
            shutil.copyfile(path, new_path)
        case "rename":
            path.rename(new_path)
        case "replace":
            path.rename(generator.choice(sorted(files)))
        case "unlink":
            generator.choice(sorted(files)).unlink()
        case "chmod":
            path.chmod(generator.choice([0o600, 0o664, 0o750]))
        case "utime":
            os.utime(path, ns=(0, generator.randrange(EARLIEST_CURRENT_TIME_NS)))
        case "symlink":
            new_path.with_suffix(".link").symlink_to(path.name)
        case "mkdir":
            new_path.with_suffix("").mkdir()
        case "rmdir":
            directory.rmdir()
        case "rename_directory":
            directory.rename(new_path.with_suffix(""))
        case "replace_directory":
            directory.rename(other_directory)
        case "recreate_directory" if sum(directory in file.parents for file in files) < len(files) / 2:
            shutil.rmtree(directory)
            directory.mkdir()
        case _:
            return access_file(name, path, generator)
    return None


def apply_writes(root: Path, seed: int) -> Iterator[list]:
    """Yield the result of each operation, and of each entry of the tree before and after them."""
    generator = random.Random(seed)
    yield from (["before", path, *entry] for path, entry in describe_tree(root).items())
    for name in generator.choices(OPERATIONS, k=STEP_COUNT):
        try:
            yield [name, apply_operation(name, root, generator)]
        except OSError as error:
            if error.errno in (errno.EIO, errno.ENOTCONN, errno.ECONNABORTED):
                raise
            yield [name, errno.errorcode.get(error.errno)]
    yield from (["after", path, *entry] for path, entry in describe_tree(root).items())
